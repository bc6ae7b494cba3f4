# XA5. One bad page in one of five databases stopped a route for good

A model tester flipped a bit in one database's `items`, with data checksums on. After a restart the route stayed down, and nothing said why. Once, `up` itself exited.

**Cause.** PostgreSQL's errors for damage were taken for passing ones, so the node read its record again for ever, and the others waited for it.

**Fix and cost.** Those errors now count as damage, and the shard refills: see [XA6](xa6-rows-that-vanish-from-postgresql.md). `up` leaves a damaged database to its shard.
A damaged stamp of the whole database is written again, if the shard's own schema shows whose it is.

**Tests.** `postgres.TestACallThatMeetsDamageFails`, `shard.TestOnlyItsOwnShardMendsTheStampOfADatabase`, `e2e.TestAShardWhoseDatabaseIsDamagedRefills`.
