# XA7. After a blank page of fences, a trusted record hid all that it went on to acknowledge

A model tester zeroed one database's `fences` while `up` was stopped. A later sale was lost, and its seat was sold again.

**Cause.** The incarnations began again at 1 under the same boot, so new values sorted before the old ones.

**Fix and cost.** Each fence has a copy, and a call fails if the two differ, or if a partition has rows and no fence. The shard then refills: see [XA6](xa6-rows-that-vanish-from-postgresql.md).

**Tests.** `postgres.TestACallThatMeetsDamageFails`, `e2e.TestAShardWhoseDatabaseIsDamagedRefills`.
