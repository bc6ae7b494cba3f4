# RC2. A nearly full disk stored no term, so a minority's restart stopped the route

**Found by** a model tester, on real processes. One shard said `disk full` with 11 MB free, one booking was made, and two other shards restarted. The route was still down after 40 s. Killing the worker of the full shard's node brought it back at once.

**Cause.** A full disk takes values of up to 192 bytes, for the sake of terms. But [each value of the log](../internal/node/wal/writer.go) carries all that is unconfirmed, so after one refused entry every later one is too long. The rejoining nodes wait for that term.

**Not yet fixed.** [Limitations](../docs/limitations.md) has the remedy.

**Test.** `sim.TestAMinorityRestartsBesideANearlyFullDisk` is expected to fail.
