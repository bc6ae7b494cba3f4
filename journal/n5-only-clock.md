# N5. A lone machine's wrong clock expires its holds

This is open, and on a lone machine no program can close it.

**Showed.** A lone machine's clock was a year ahead, and 327 holds for a day expired. Their seats can then be sold again, and the log may be trimmed.

**Cause.** There is nobody to ask.

**What was tried.** A process that lives through a jump sees the wall clock part from the monotonic one. So a leader now stamps nothing for 2.2 s after
its only clock has leapt, and the first case, in which the clock is wrong for two seconds, loses no hold. It cannot wait much longer, or ignore the leap, because of
these pairs of histories. In each, everything that the programs can read is the same.

| the holds must stay | the holds must have expired, and a write is due in 5 s |
|---|---|
| The clock is set a day ahead. | The virtual machine is frozen for a day. Its monotonic clock stands still, and its wall clock is set right when it wakes. |
| It reboots at once, with a clock that is a day ahead. | It is off for a day. |

A machine of a cluster is in the same case if it has all of a route's workers and its launcher is stalled, since only the launcher asks other machines. That part could be closed,
if a leader's wait ended on its launcher's word and not after 2.2 s. A launcher has no way yet to tell a worker anything.

**Fix.** None. Have the clock set before `up` starts, or run a cluster of several machines. Holds that are made afterwards do end ([U3](u3-time-stands-still.md)).

**Cost.** A route that is on one machine takes no write for 2.2 s after that machine's clock has leapt by over 1.8 s, even if it was right to.

**Test.** `sim.TestALoneMachinesWrongClockExpiresNoHold` is expected to fail.
