# VS4. A shard that died as a backup began failed the whole backup

**Found by** a model tester, on real processes, in 11 of 40 timings. Nothing was lost, and a repeat worked.

**Cause.** A shard was left out if it failed before its dump had begun, or amid the copy. In between, the backup reads its list of routes and confirms its boot, and a failure there was fatal.

**Fix.** All the dumps begin again, up to three times. The shard is then either left out or back. To go on without it would not do: the routes were judged with it.

**Test.** `e2e.TestABackupOutlivesAShardThatDiesAsItBegins`.

**Beside it,** a model found by reading that a group of streams whose lookup had timed out was taken not to exist. Its forks were not paused, and the backup gave no warning.
Now only the catalog's word that it does not exist will do, once the dumps have begun. So a backup also warns if the catalog is down and there are no streams.
Test: `backup.TestForksAreNotTakenForPausedIfTheirGroupsCannotBeLookedUp`.
