# QD1. Above twelve machines, one that was dead, hung or slow held up every store call

**Showed.** On fifteen machines at half the peak, any of those took write p50 from 22 ms to 70 or more, for as long as it lasted. Beside a dead or hung one, p99 was 1 to 2.4 s, and routes stopped for up to 9 s. No answer was wrong.

**Causes.**

- A census waited for the one before, and took a silent machine's 20 ms for an overload. So each call waited 20 to 60 ms.
- A canvass ends once no answer has come for 50 ms. But the answers to censuses counted too, and those never stop. So it took all its 250 ms, and a vote or claim also waited for the one before.
- Other routes' writes shared the calls that carried a vote, and waited with it.
- A machine that ran for 20 ms in every 80 was prompt often enough to keep all its time in every census.

**Fix.** Censuses and canvasses overlap, a canvass counts only its own answers, and votes have calls of their own. A machine that stutters was also given less time, until [QO1](qo1-a-stutter-cost-a-machine-its-time.md). [The journal](../decisions/failures-at-the-peak.md) has the figures.

**Tests.** `rollback.TestOneBadMachineCostsACallOnlyItsOwnWait`, `record.TestAVoteSharesNoCallWithOtherWrites` and `rollback.TestADeadMachineCostsACriticalCallOnlyItsOwnWait`.
