# M2. A second standby took the first one's name, and the first was promoted

**Showed.** A synchronous standby was stopped, and another with its `cluster_name` started. Just after bookings went on, the primary and Mayfly were killed, and the first was promoted.
All six routes sold on, and 24 and 26 holds were lost in two runs. With Mayfly left running none was, in one.

**Found by** the first search of `52f117e`, in [what the documents admitted](../decisions/admitted-limits.md).

**Cause.** The first had the note and the name, so it passed for the standby that commits had waited for. It lacked less than a count, so no witness knew better.

**Fix.** A plain role cannot tell two standbys apart, but it can see that another process serves the name ([vetting.go](../../store/postgres/vetting.go)). A shard then answers nothing until it has
counted again, and its witnesses have saved that ([disk.go](../../internal/daemon/witness/disk.go)). In the same case the shards are now found behind, and the routes wait for the right server.
At first the shard took a new boot, which caused [M9](m9-a-standby-came-back-beside-a-dead-shard.md).

**Cost.** Bookings went on 0.7 to 1.2 s after the standby was started, where they had after 0.5 s. Each attachment, and each start of a shard that has a standby, takes one of the 64 runs that a history lists.
If the wrong server is promoted while the workers live, they used to write again what it lacked; now the routes wait then too.

**Test.** `postgres.TestASecondStandbyOfOneNameIsCountedBeforeAnyAnswer`, `shard.TestAnAnswerWaitsUntilANewStandbyIsCovered`, `progress.TestAStandbyThatHasBeenReplacedIsFoundBehind`.
