# N1. Disks go back, and so has everyone who knew better

**Showed.** Two machines of five are off. The other three run on after a snapshot, lose power and are reverted. What they sold since is lost, and sold again. The same goes for a lone machine's
whole data folder, for one reverted machine beside two that come back empty, and for a cluster in which the only machine that knows [has no shard and is dead](t2-a-dead-keepers-machine.md).

**Found by** the first search of `52f117e`.

**Cause.** Take the history in which the same machines lose power at the moment of the snapshot. It leaves the same bytes on every disk, and the same memory in every process that can be reached.
Only the time of day differs, and a power cut may last any time. Promise 5 obliges the cluster to serve after it.

**Fix.** None is possible within the cluster: a program that refuses the first history refuses the second. Customers remember their bookings, but nobody can ask them before selling a seat.
It is narrower than it was, since [more machines are witnesses](a13-a-gateway-knew.md).

A second reader checked the argument. It holds only if *no* machine that can be reached has run on past the snapshot. One that has could have been told, whatever its roles:
see [A31](a31-a-bystander-knew.md) and [A32](a32-beyond-the-seeds.md). Nor does it cover a machine that comes later, knows better and is overruled. That cannot be told from a folder that was in a copy
of the cluster, which is another pair of histories, and the loss has happened by then.

**Test.** `progress.TestADiskGoesBackWithEveryWitnessThatAnswers` and `e2e.TestALoneMachinesWholeFolderGoesBack`, which are expected to fail.
