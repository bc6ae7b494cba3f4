# K181. A shard that restarts on PostgreSQL lets a resumed worker write (not fixed)

**Found by** a model, as what was left of [XB7](xb7-a-rejoin-takes-the-wrong-branch.md).

**Showed.** With a shard's server on a real database, an image of a client was refused. After a restart of only that server, the same image overwrote a later value. No whole cluster was staged, so the loss of [TA2](ta2-a-resumed-follower.md) is inferred.

**Cause.** Sessions are in the shard's memory, and the boot is the database's. So the claims outlast the sessions.

**Fix.** None has been tried. A new boot at each start would do, but every restart of a shard would then make its records rejoin.

**Test.** `remote.TestAResumedProcessWritesNothingAfterItsShardHasRestarted` is expected to fail.
