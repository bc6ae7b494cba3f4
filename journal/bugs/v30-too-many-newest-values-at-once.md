# V30. An inspection of many routes with long logs found healthy shards unreachable

**Showed.** In a trial with five shards' servers on loopback, and stores in memory. Each record's newest value was its whole log, as after a rejoin. Of 3,000 records with 128 KB each, 2,525 came back unreachable,
and so did all 500 with 1 MB, though every shard was well. `accept-loss`, a backup, an upgrade and a damaged shard all ask for such an inspection.

**Found by:** not recorded.

**Cause.** It read the newest values of 512 routes at once. A shard hangs up on a caller that has over 32 MB of answers waiting. [V21](v21-too-many-logs-at-once.md) limited only the reads that follow these.

**Fix.** A shard that has left eight records or more unanswered is asked for one small item. If it answers, those routes are [inspected again](../../internal/records/run.go), eight records of a shard at a time. No record was then unreachable in those trials.
The first pass has no such limit, and nor has a shard that is down: 2,000 routes would wait for a silent one for over six minutes, at a timeout for each eight.

**Cost.** One more timeout if a shard is silent, and the second pass waits for it again: 7.5 s in all for those 600 routes. The shard still hangs up once, which fails the other calls on that connection.
If one falls silent during the second pass, each eight of its records wait for a timeout, for which the call has had the time since [Y3](y3-an-inspection-outlasts-its-minute.md).

**Test.** `provision.TestManyLongLogsAreInspected`, and a guard.
