# U20. A lone machine that had been frozen stamped by the old time, and its new holds ended early

A first fix for [N5](n5-only-clock.md) caused it.

**Showed.** On real processes. The clock was set an hour ahead and stayed so, as it is when a virtual machine wakes. `at` was an hour behind. `up` was restarted, as its log advised, and a hold for ten
minutes had expired five seconds after it was made. `e938bad` passed.

**Found by:** not recorded.

**Cause.** The launcher did not vouch for a leap of over ten minutes, and its workers went on by the time from before.

**Fix.** That rule is gone, and a lone machine has no board. A freeze and a wrong setting read the same, and each of the three things that a program can do is wrong after one of them:

| | after a freeze | after a wrong setting |
|---|---|---|
| believe the clock | right | holds end early |
| keep the old time | `at` is behind, and holds end early when that is mended | right |
| refuse | nothing is served until an operator acts | a delay |

A frozen machine is an ordinary event, which Mayfly has always promised to bear. It has never promised to bear a wrong clock that is the only one. And to refuse would not close N5, since the clock is believed at the next start.

**Cost.** N5 is again open for a leap of any size on a lone machine.

**Test.** `launcher.TestALoneMachinesWorkersGoByItsClock`.
