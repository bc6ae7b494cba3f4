# Backups of PostgreSQL under faults, and a review of rewritten tests

A model tester who wrote none of it tried the fixes of K180, K181, K182, XA6, TB2, TS1, VA1, K115, K106, K117, TC5 and VS4. It found [YB1](../bugs/yb1-a-dump-missed-a-vanished-tail.md).

## On real processes

Four clients held seats throughout, and noted each answer. A backup that succeeded was restored into empty databases and started. Every hold that had been confirmed before it began had to be there with its seat, and no seat twice.
The machines were processes on one host, with PostgreSQL 15. A backup had at most 1,332 holds and 1.7 MB, so long snapshots are untried.

| set-up | faults, during a backup or just before it | restored | lost |
|---|---|--:|--:|
| one machine, a synchronous standby | one, two and three shards killed; the server crashed; a failover | 17 | 0 |
| one machine, PgBouncer | the same, with the pooler killed in place of the failover | 17 | 0 |
| one machine, `failover=accept-loss` | a standby that lacked two seconds was promoted. Every later backup was refused. | 2 earlier ones | 0 |
| eight machines, eight databases | six drains, and two machines killed and started again. All eight restored at once, and every second restore was killed at random and repeated. | 10 | 0 |
| eight machines, one database, with marks in the writes' transactions | the same, in two runs that were cut short for lack of time | 6 | 0 |

The backups that met the server's crash failed, and the next ones worked. An attempt to end the dumps' sessions came too early, and ended none.
On overloaded cores, four of eight restores into one database timed out once, and worked when repeated.

A cluster of 0.3.0 on two databases with a standby was upgraded under load, kept all 441 holds, and was backed up and restored. That release's backup and two `pg_dump`s from different times were restored as its manual says.
Restores into the original's databases, of that backup into empty ones, and with URLs for paths were refused.

ST7's script **missed its 5 s once, with 9.7 s,** beside three other trials on six cores, at a load average near 170. Its log was not kept, so the cause is not known.
Side by side with 0.3.0 it then took 2.6 s against 2.9, and beside 40 busy loops 3.6, 4.8 and 3.1 s against 2.4, 3.8 and 4.2.

K180, K182, K106, K115, K117 and TS1 were only read, with their tests.

## Tests that were rewritten or deleted

| test | as strict as before? |
|---|---|
| `e2e.TestABackupOfPostgreSQLIsRestoredBesideTheOriginal` | For PostgreSQL, yes. But it was the only test of the warning that a backup lacks an outside store's records, which DynamoDB still needs. **Restored** in `TestATableThatWasCopiedAmidWritesKeepsWhatCameBefore`. |
| `e2e.restoreEach`, for old backups | **No.** It always gave `--misdated`, so nothing showed that the old command works. It now gives that only after a refusal of a backup whose date is in the future. |
| `e2e.TestARouteThatIsCreatedBetweenTwoDumpsServesAfterTheRestore`, `TestARestoreOfTwoTablesMendsTheirListsAndAddsUpTheirLosses` | They demand the same, with `--one-instant`. That left untested that an older backup needs no flag, which **`restoreEach` now checks.** |
| `e2e.TestACustomersDetailsAreErasedAfterARetirement`, `dynamo.TestAResumedFunctionWritesNothing`, `postgres.TestAStandbyThatCouldLoseWhatItConfirmsIsRefused`, `TestAStandbyWithoutFsyncIsRefusedThoughTheURLOmitsIt` | Stricter. |
| `postgres.TestAStatementThatIsChangedOnTheWayFails`, `remote.TestAResumedProcessWritesNothingAfterItsShardHasRestarted` | Yes. They were expected to fail, and now demand the same. |
| `postgres.TestRowsThatVanishFromBothTablesAreMissed` | Yes for a running store. After a restart it takes a new boot in place of an error, which no store could give. |
| `postgres.TestBootChangesWheneverDataCouldBeLost`, `TestABidChangesNothingUnderAnotherBoot` | Yes. What the first no longer demands was K181. |
| `postgres.newPair` and the tests whose URLs now list the standby | Yes. The one refusal that an omitted standby gives has its own test. |
| `postgres.TestAStandbyThatPatroniHasNamedServesOnceItIsPromoted`, `TestAStandbyThatWasPromotedAtARecoveryTargetIsRefused` | Yes. Each demands one more refusal, by its text, and the same end. |
| `dynamo.TestFormatOfTheLayout`, `TestFormatOfBodies`, and these commits' other samples | Yes. Every older sample is still read. |
| `catalog.TestACopyOfAnotherHistoryOfTheCatalogIsKept` | Yes for what is promised. The list must be recoverable, and need not stay in place. |
| `instance.TestARestoreOnOtherMachinesStopsTheOldCluster`, deleted | Yes. Its check is in `TestAnOldClusterThatIsStartedAgainSellsNothingBesideItsRestore`, and is still expected to fail. |
| `disks.TestARecordThatMovesBetweenTwoDumpsIsInOne`, deleted | It was expected to fail, and demanded a remedy that was not chosen. Its successor drains real databases. Copies by other tools can still lack such a record, as the manual says. |
| `backup.TestARestoreOnADatabaseNeedsNoHealedMachine` | Yes. It goes on for a table, and end to end for PostgreSQL. |
| `daemon.TestWhichFoldersCountAsCopies` | It pins what it used to expect to fail. K107 has become a limit, and is not fixed. |
| `streamapi.TestAForkHasBytesThatItsSourceHasLost` | Likewise for K114. Its successor also demands that no other bytes are ever given. |
| the script of [ST7](../bugs/st7-a-failover-behind-a-proxy-was-late.md) | A little easier. A new test is as strict. |

The other edits of those commits only add tests, or follow a changed signature.
