# A250. On up to twelve machines, one that is silent slows every write

**Showed.** On real processes, store calls were held up for 250 ms once. They then took 20 to 40 ms for as long as the machine was silent.

**Cause.** A small cluster's shard asks every machine before it answers, and gives one that has been slow 20 ms. It cannot stop asking a silent one,
since that silence may be only what a snapshot of its memory remembers: see [A19](a19-hidden-pause.md).

**Considered.** A large cluster's shard asks three seats, and takes the seat from a machine that is silent. That would end the wait here too, but it sees less, and small clusters would lose what they have.

**Test.** `progress.TestASilentMachineOfASmallClusterSoonHoldsUpNoCall` is expected to fail.
