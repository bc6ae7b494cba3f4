# M2. A second standby took the first one's name, and the first was promoted

**Showed.** A synchronous standby was stopped, and another with its `cluster_name` started. Just after bookings went on, the primary and Mayfly were killed, and the first was promoted.
All six routes sold on, and 24 and 26 holds were lost in two runs. With Mayfly left running none was, in one.

**Cause.** The first had the note and the name, so it passed for the standby that commits had waited for. It lacked less than a count, so no witness knew better.

**Fix.** A plain role cannot tell two standbys apart, but it can see that another process serves the name. A shard then ends its boot before it answers ([vetting.go](../store/postgres/vetting.go)), and
its witnesses hear of the next before anything is confirmed under it. In the same case all five shards are now found behind, and the routes wait for the right server.

**Cost.** Every route rejoins whenever a standby attaches again, also if it is the same one. Bookings went on 1.6 s after the standby was started, where they had after 0.5 s.
If the wrong server is promoted while the workers live, they used to write again what it lacked; now the routes wait then too.
A standby with no slot and no `wal_keep_size` can be cut off by a checkpoint, so the tests' primary now has that setting.

**Test.** `postgres.TestASecondStandbyOfOneNameEndsTheBoot`.
