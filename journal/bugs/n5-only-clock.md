# N5. A machine's only clock expires its holds

This is fixed: first in a cluster, and then on a lone machine, where we had thought that no program could close it. See the last paragraph.

**Showed.** A lone machine's clock was a year ahead, and 327 holds for a day expired. In a cluster, one machine had all the workers, and its launcher was paused while its clock was a year ahead:
of 1,469 holds for a day 774 expired, and 695 seats were given twice.

**Found by:** not recorded.

**Cause.** A lone machine has nobody to ask. In a cluster only the launcher asks, and a leader took its silence for agreement after 2.2 s.

**Fix.** The launcher posts each good verdict on a [board](../../internal/proto/vouch/vouch.go), a few bytes of memory that its workers share. It says how the clock was then set against the time since boot, which nobody can set.
A leader that hears too few machines [reads that](../../internal/node/verdict.go).
It stamps nothing by a clock that has leapt since, or by a single one that no other machine has agreed with for 10 s. After 2 s of that, or of a tie under so old a word, the node leaves, and its keeper replaces it elsewhere. In the cluster's case no hold expired, and sales stopped for under 6 s.

**What is left.** In each of these pairs of histories of a lone machine, everything that the programs can read is the same, the last stamp on disk too.

| the holds must stay | the holds must have expired |
|---|---|
| It reboots at once, with a clock that is a day ahead. | It is off for a day. |
| All its clocks run fast. | They are right. |
| The clock is set a minute ahead. | The virtual machine is frozen for a minute, and its clock is set right when it wakes. |

The last pair holds for a leap of any size. Not to believe a leap of over ten minutes was built, and [taken out again](u20-frozen-lone-machine.md).
Have the clock set before `up` starts, or run a cluster of several machines. Holds that are made afterwards do end ([U3](u3-time-stands-still.md)).

**Cost.** A route on one machine takes no write for 2.2 s after a leap of over 1.8 s. One whose launcher or `up` is stalled for 10 s moves, and until then can be off by 10 s of drift. A launcher whose clock no other machine has agreed with for that long starts [only one node of a route](u21-paused-ups.md). Workers have one more open file, and under an older launcher they go without.

**Test.** `sim.TestOneMachineWithAStalledLauncherExpiresNoHold`, `launcher.TestOnlyAGoodVerdictOnALeapIsPosted` and `TestAWorkerCanReadItsLaunchersWord`.

**Closed.** The pairs above still read alike, but they need not be told apart. A leap that nothing confirms now [puts off the deadlines that it passes](../decisions/clock-leaps.md), and ages no history. So the right-hand column gives way: after a real outage such holds last for the rest of their time.
A lone machine all of whose clocks run fast makes no leap, and ends holds early by that rate. `sim.TestALoneMachinesWrongClockExpiresNoHold` passes.
