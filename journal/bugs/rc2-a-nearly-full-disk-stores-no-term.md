# RC2. A nearly full disk stored no term, so a minority's restart stopped the route

**Found by** a model tester, on real processes. One shard said `disk full` with 11 MB free, one booking was made, and two other shards restarted. The route was still down after 40 s. Killing the worker of the full shard's node brought it back at once.

**Cause.** A full disk takes values of up to 192 bytes, for the sake of terms. But [each value of the log](../../internal/node/wal/writer.go) carries all that is unconfirmed, so after one refused entry every later one is too long. The rejoining nodes wait for that term.

**Fix.** A node with no leader, whose shard has refused its new term for a second and takes an empty write, [claims again](../../internal/node/member.go). That drops only entries that it never acknowledged, and its next value is the bare head.
A bare head on top of the confirmed value would have been quicker. But it could hide a value that lands late and is then acknowledged.
The node must have no leader, or two full disks would have each other rejoin, and so raise the term, without end.

**Cost.** Such a route is back after one or two seconds more than with room. No format changes.

**Test.** `sim.TestAMinorityRestartsBesideANearlyFullDisk`.
