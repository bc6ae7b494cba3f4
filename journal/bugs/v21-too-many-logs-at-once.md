# V21. The loss of many routes with long logs could not be accepted

It came with the fix for [V10](v10-an-acceptance-threw-memos-away.md), and was never released.

**Showed.** In a trial with five shards' servers on loopback, and stores in memory. Three disks were lost under 600 routes with 256 KB of log each, or 100 with 1 MB. Every inspection found a record of most routes
unreachable, though the shards were well. `accept-loss` then changes no route, and advises to start those shards.

**Found by:** not recorded.

**Cause.** The inspection read the records of 512 routes whole, all at once. A shard hangs up on a caller that has over 32 MB of answers waiting.

**Fix.** An inspection reads at most [8 records](../../internal/records/gate.go) of one shard whole at a time, and an acceptance changes as many. Both losses were then accepted.
The limit was 16 at first, and the shards still hung up on 40 routes with 2.9 MB of log each. With 8 that loss was accepted too. The reads that come before these are [V30](v30-too-many-newest-values-at-once.md).

**Cost.** For each 8 records of a shard, an inspection of stopped routes takes one more round trip, and an acceptance three. With 2,000 routes and 32 KB of log each, the two took 2.0 s in such a trial.
On a slow store they outlasted the call's minute. That was [Y3](y3-an-inspection-outlasts-its-minute.md).

**Test.** `provision.TestTheLossOfManyLongLogsIsAccepted`, and two guards.
