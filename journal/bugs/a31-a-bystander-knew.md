# A31. The seeds went back beside a machine that stayed up, and nobody asked it

**Showed.** Five seeds with every role were reverted to snapshots. Beside a sixth machine with a shard, 281 of 539 holds were lost and 116 seats sold twice. Beside one with a launcher, 154 of 513 were lost.
The documents counted this under [N1](n1-all-who-knew-went-back.md), which no program can tell.

**Found by:** not recorded.

**Cause.** Only witnesses were asked. The machine with a shard even had the newer counts in its folder, from [the answers to its own](a12-a-cut-one-way.md).

**Fix.** A machine that is no witness and has no shard asks one seed a second how far that seed's shards have come. After a seed has restarted, its disks are also judged by every other machine.
Those have no vote, so folders that are long out of date keep no disk out: one counts only if it knows the disk's last run, and what came after it. Both cases then stop the routes,
as they do if the sixth machine restarts too, or has only a mailbox server. They are not asked if the seed's folder remembers nothing, as after `mayfly restore`: at first they were, and a machine
that a second restore left out stopped every route. The fix of [A32](a32-beyond-the-seeds.md) and [A35](a35-a-machine-that-missed-a-restore.md) has since taken the place of this one.

**Cost.** One call and one small sync a second on each such machine. A seed that starts calls every machine, and waits a second for one that is dead. If a route needs its shard, it also waits
up to ten seconds for one that is up and has yet to join. We have not measured this on a large cluster.

**Test.** In `progress`: `TestAnyMachineKnowsThatTheSeedsAreBehind`, `TestAMachineThatIsNoWitnessDoesNotUndoARestore` and `TestMachinesThatAreNoWitnessesKeepNoGoodDiskOut`.
