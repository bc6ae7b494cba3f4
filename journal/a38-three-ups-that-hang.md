# A38. On several machines, routes stop five seconds after most of their shards' `up`s hang

**Open.** It is what [A34](a34-a-lone-up-that-hangs.md)'s fix left.

**Showed.** `e2e.TestAShardWhoseUpIsFrozenStopsAnsweringAndSaysWhy` stops three `up`s of five with SIGSTOP. Their shards and workers are well, and no write is confirmed until they go on. Nothing is lost.

**Cause.** A shard tells the other machines of its counts only through its own `up`, and answers only while they [hear of them](a2-lease.md). `52f117e` served on, and [lost writes](a14-a-frozen-up.md) by it.

**Fix.** None has been built. The shard could tell the other machines itself. But it is `up` that follows the cluster file, and stops a machine's servers once the seeds have disowned it.
A machine whose `up` hangs looks dead, and is apt to be replaced. Its shard would count on against its successor.

**Test.** `progress.TestAShardOfSeveralMachinesServesWhileItsUpHangs`, which is expected to fail.
