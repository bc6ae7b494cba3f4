# N1. Disks go back, and so has everyone who knew better

**Showed.** Two machines of five are off. The other three run on after a snapshot, lose power and are reverted. What they sold since is lost, and sold again. The same goes for a lone machine's
whole data folder, for one reverted machine beside two that come back empty, and for a cluster in which the only machine that knows [has no shard and is dead](t2-a-dead-keepers-machine.md).

**Found by** the first search of `52f117e`.

**Cause.** Take the history in which the same machines lose power at the moment of the snapshot. It leaves the same bytes on every disk, and the same memory in every process that can be reached.
Only the time of day differs, and a power cut may last any time. Promise 5 obliges the cluster to serve after it.

**Fix.** None is possible within the cluster: a program that refuses the first history refuses the second. Customers remember their bookings, but nobody can ask them before selling a seat.
It is narrower than it was, since [more machines are witnesses](a13-a-gateway-knew.md).

That proof is whole where every listed machine answers, since the faults have then stopped. Where the one that knows is only silent, a start waits if that is a seed. To wait for any other [breaks the promises](../decisions/saved-witnesses.md), by the same pair of histories.

Where only the data volumes go back, the two histories do differ, on the machines' other volumes. [The landmark](../decisions/landmark.md) catches that case.

A second reader checked the argument. It holds only if *no* machine that can be reached has run on past the snapshot. One that has could have been told, whatever its roles:
see [A31](a31-a-bystander-knew.md) and [A32](a32-beyond-the-seeds.md). Nor does it cover a machine that comes later, knows better and is overruled. That cannot be told from a folder that was in a copy
of the cluster, which is another pair of histories, and the loss has happened by then.

With a landmark it can be told: the machine notes there, outside its folder, which runs it has heard of itself. After a restart it then still has the disk found behind, where it used to log what it knew and overwrite it.
That costs a small file, which is written when a shard restarts. `progress.TestAMachineThatRestartsAndComesLateKeepsWhatItKnew` shows it. It has not been staged on real processes.

**A machine that joined after the snapshots** is in no list that the seeds have, so they cannot ask it. They can only [listen for its call](../decisions/attack-on-joins.md).
In the harmless history nobody has joined and no call comes, so every restart pays the whole wait, and no length of it is enough for a machine that is slower still.

One part of that had a fix. Above twelve machines, one without a keeper or a gateway called at most once a second, and the seeds listen for 0.6 s. So it could be missed although it was well and within reach.
A thousand machines cannot all call five times a second. But a list that lacks any machine lacks the last to join, and one caller brings the whole list. So [the last twelve](../../internal/daemon/instance/outsiders.go) now call as often as the witnesses.
`instance.TestInALargeClusterTheLastToJoinCallWhileTheSeedsListen` checks their pace. It has not been staged on real processes.

**J1 and N6** are the same pair of histories. Seeds that were replaced, and return from snapshots, read just what they would after a power cut at the time of those. Every machine that they can name is gone or has gone back too.
Their shards wait for all five, so they serve only when no seed is silent, or on [trusted disks](k108-trusted-disks-that-go-back.md). Only a call from outside can tell them. The drained were not called, since their addresses may be another's by now, and a call has the control port's token. Each seed now sends them [a sealed notice](../../internal/daemon/instance/drained.go) without it, five a second for as long as any is listed (`instance.TestDrainedSeedsThatReturnFromSnapshotsAreRetired`).
A notice only has them call back, so a hand-made copy [still cannot stop the original](../decisions/machines-in-the-catalog.md#seeds-that-come-back). The case stays open for seeds that are out of reach, or cannot call back.

**Test.** `progress.TestADiskGoesBackWithEveryWitnessThatAnswers` and `e2e.TestALoneMachineGoesBackWhole`, which are expected to fail. `e2e.TestALoneMachinesWholeFolderGoesBack` and `progress.TestAFolderThatGoesBackIsRaisedByItsLandmark` pass.
