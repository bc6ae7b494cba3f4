# A250. One machine that is silent slows every write

**Showed.** On real processes, store calls were held up for 250 ms once. They then took 20 to 40 ms for as long as the machine was silent.

**Cause.** A small cluster's shard asks every machine before it answers, and gives one that has been slow 20 ms. It cannot stop asking a silent one,
since that silence may be only what a snapshot of its memory remembers: see [A19](a19-hidden-pause.md).

**Considered.** A large cluster's shard asks three seats, and takes the seat from a machine that is silent. That would end the wait here too, but it sees less, and small clusters would lose what they have.

**No fix is safe.** K is silent when all the others are snapshotted. Either they run on, and K stays dead. Or K returns and hears of more writes, and the others are then resumed from the snapshots.
When a call comes, the two runs are the same until K's answer could have arrived. So a shard that answers sooner in the first loses those writes in the second. No promise is broken by the wait.

**What the rule allows** is the wait for the next look, and 20 ms in that: 20 to 25.25 ms on six machines, and up to 27 on twelve. A quiet shard took up to 10 ms more, since it spaced its looks as if they were over at once.
It no longer does beside a slow machine, and `rollback.TestASilentMachineOfSixCostsACallOnlyItsOwnWait` holds it to that bound.
Above twelve machines a census gives a silent one the same 20 ms, and a canvass 50: see [the journal](../decisions/failures-at-the-peak.md#one-bad-machine-of-fifteen).
A call among 66 machines now waits 27 ms for that, where it waited 33, and a chief that falls silent holds it up for 300 ms once, where it was 500: see [the steady census](../decisions/steady-census.md#faults).

**Test.** `rollback.TestASilentMachineOfASmallClusterSoonHoldsUpNoCall` is expected to fail.
