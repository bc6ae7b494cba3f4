# VP6. An open PostgreSQL snapshot slowed every write, more and more

**Showed.** A session held a snapshot, as `pg_dump` does. With an hour's updates replayed, holds took two to four times as long as once it had ended.

**Found by** a model tester, from what other systems' operators have met.

**Cause.** Each step updated one row, 35 times a second, and each lookup walked all its versions.

**Fix.** [Steps go round 128 rows](../decisions/witness-core.md#postgresql). In the finder's script, which still puts all 200,000 versions on one row, a hold takes 14 ms, then 18, then 14 again.
The cost of dead versions is divided, and not gone. A shard's count still updates one row each second.

**Test.** `postgres.TestATransactionThatChangesARecordHasItsMark` and `witness.TestADatabaseThatLacksOneConfirmedTransactionIsBehind` cover the rows. No test measures the time.
