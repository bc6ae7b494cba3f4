# A32. A machine that was no witness heard only of the seeds' shards

**Showed.** In a test, every witness went back, and so did a shard's machine that is no seed. A launcher's machine had stayed up, and the old disk was let in. With real processes, ten machines with shards
were reverted, and an eleventh with a launcher started eight seconds after them. It stopped nothing: 464 of 772 holds were lost, and 132 seats sold twice.

**Found by:** not recorded.

**Cause.** Only witnesses were told of counts. [The other machines](a31-a-bystander-knew.md) asked one seed a second, and were themselves asked only when a seed had restarted.

**Fix.** Every machine is told of every count, may refuse one, and is asked whenever a disk is judged. So one that comes late has the disk judged again, as a witness does. In the same case all ten disks are then found out,
and the routes stop. What they sold before the machine came may still clash with the newer disks, as [N1](n1-all-who-knew-went-back.md) says.

Witnesses still differ in what is *relied* on. Only they keep a lease, are waited for when silent, and have a vote. A hundred launchers' folders from a trial must not outvote the seeds, nor a dead one stop a start.

**Cost.** The calls grow as shards times machines. We ran 120 idle machines as processes on four cores, 40 of them with a shard, once with each program. All the `up`s together took 2.5 cores in place of 0.9, and no lease lapsed.
Every machine syncs a small file once a second. A shard that starts waits up to a second for any machine that is slow or newly dead. After a revert that was meant, a launcher's machine that still has its `progress`
stops the routes when it comes back, as a gateway's did.

**Test.** In `progress`: `TestAShardBeyondTheSeedsGoesBackWithEveryWitness`, `TestEveryMachineIsToldOfEveryShard`, `TestAMachineWithoutAShardHearsOfThoseThatItCanCall` and `TestAnyMachineThatComesLateIsHeard`, which all failed without the fix.
`TestMachinesThatAreNoWitnessesKeepNoGoodDiskOut` had *told* running machines of a copy's history, which now makes it news at first hand. It starts them with that history in their memory of the folder instead.
