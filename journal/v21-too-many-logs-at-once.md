# V21. The loss of many routes with long logs could not be accepted

It came with the fix for [V10](v10-an-acceptance-threw-memos-away.md), and was never released.

**Showed.** In a trial with five shards' servers on loopback, and stores in memory. Three disks were lost under 600 routes with 256 KB of log each, or 100 with 1 MB. Every inspection found a record of most routes
unreachable, though the shards were well. `accept-loss` then changes no route, and advises to start those shards.

**Cause.** The inspection read the records of 512 routes whole, all at once. A shard hangs up on a caller that has over 32 MB of answers waiting.

**Fix.** An inspection reads at most [16 records](../internal/node/provision/gate.go) of one shard whole at a time, and an acceptance changes as many. Both losses were then accepted.

**Cost.** For each 16 records of a shard, an inspection of stopped routes takes one more round trip, and an acceptance three. With 2,000 routes and 48 KB of log each, the two took 1.7 s in that trial.
On a slow store they may outlast the call's minute. It can be repeated, or given fewer routes.

**Test.** `provision.TestTheLossOfManyLongLogsIsAccepted`, and two guards.
