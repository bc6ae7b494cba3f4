# DB2. Lost datagrams fed the slack, though none was late

**Found by** a model tester, who read [QO4's fix](../decisions/one-budget.md). No release had it.

**Showed.** Fourteen idle machines were 2 ms apart, and lost 40% of their datagrams each way. A write climbed from 0.3 s to 1.8. After all workers were killed, routes were down for 9.2 to 10.8 s, for 2.7 to 3.2 before the slack.

**Cause.** A repeat's answer was timed from the first question, and a repeat waits half the slack. So each slack called for four times itself. A question that was lost twice also counted as a second.

**Fix.** A look's repeat has a number of its own, and is timed from when it left. Silence counts only if most chiefs' last answers were late. With each chief judged alone, one that stayed unheard at a loss of 60% kept an overload's slack for over ten seconds.
Not timing a repeated question at all would have hidden every overload, since any answer that takes over 10 ms has been asked for twice.
The tester's script then gave writes of 0.3 s, and routes were back in 2.5 s.

**Cost.** None. Those who answer only echo the number, so no format changes.

**Test.** `rollback.TestLostDatagramsKeepNoSlack`.
