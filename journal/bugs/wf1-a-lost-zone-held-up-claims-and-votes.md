# WF1. A lost zone held up claims and votes for seconds

**Showed.** A model tester read [the new pacing](../decisions/pacing-censuses.md), and staged it in simulated time. A third of the machines fell silent, and a claim or a vote came every 10 ms.
A store call is given up after 1.5 s, and an election needs several in a row. No release had the bug.

| the longest wait, s | before the pacing | with it | now |
|---|--:|--:|--:|
| 160 machines | 0.35 | 2.2 | 0.35 |
| 1,000 machines | not run | 4.0 | not run |
| 160, a round trip of 15 ms everywhere | 0.05 | 0.29 | 0.26 |
| just after that has ended | 0.04 | 0.92 | 0.06 |

**Cause.** The first censuses after such a loss are slow, so the chief names a pause. That made a canvass cost up to a second more, and a burst of four ran up a debt of several seconds.
The pause soon ended, but the debt stayed. A shard may owe only three canvasses at the present cost, so it began none until nearly all was paid.

**Fix.** The debt is counted in canvasses, at whatever they cost now. An overload spaces them by 250 ms at most, as 1,000 machines do anyway. With that bound alone, the test's calls still waited 0.97 s.

**Cost.** In the worst overload, 160 machines' canvasses are 250 ms apart, for 840. [QO4](qo4-many-machines-on-four-cores.md)'s command was not run again. It had served with no such spacing at all, in one run.

**Tests.** `rollback.TestCriticalCallsGoOnWhenAZoneFallsSilent` and `TestASlowNetworkLeavesTimeForAnElection`.
