# Z35. On an outside store, the original's gateway machine joined a trial

**Showed.** Five seeds were stopped, their database was dumped, and the copy was tried on them. A sixth machine, with a gateway and a keeper, was left running. It joined the trial, which confirmed a booking. The original then lacked that booking, and
stopped, because that machine took its disks for behind. In a test, restored seeds also joined the instance of a seed that had been left running.

**Found by** its author, on real processes, while fixing [Z9](z9-a-trial-took-the-clients.md).

**Cause.** The two have one ID, and a machine joined whichever instance of that ID the seeds were in.

**Fix.** A machine that has run stays in its lineage, and says why it does not join. A restored one joins an earlier lineage than its own only if a majority of the seeds back that, as they do when it was merely restored last.
Neither rule binds a machine with shards on its own disks: their stamps and histories tell.

**Cost.** A machine that is left out of a restore stays out, as it always has on disks, until it is restored too or given a new data folder. Restored machines wait while a seed that was left out runs. One that is restored late waits for three seeds that were not.
A seed's answer has the members `lineage` and `joined`, which an older program ignores.

This rule was broken, and has been remade: see [Z55](z55-a-restore-split-in-two.md) and [Z56](z56-a-trial-joined-a-left-out-seed.md).

**Test.** `instance.TestAMachineThatWasLeftRunningStaysOutOfARestoredCluster`, which failed without the fix, and `TestWhichLineageIsJoined`.
