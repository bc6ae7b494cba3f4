# XA6. Rows vanished from one PostgreSQL database, and a seat was sold twice

A model tester zeroed the page that had one record's newest values, under a running server with data checksums. PostgreSQL takes such a page for a new one.
The record had then simply gone back. Its boot had not changed, so it was trusted, and it made a majority with two records that had missed a sale.

**Cause.** The store assumed that within a boot PostgreSQL either returns a row or reports an error. [XA7](xa7-fences-that-vanish-from-postgresql.md) and [XA5](xa5-a-bad-page-stopped-a-route.md) are the same mistake.

## Noticing

| option | why not |
|---|---|
| The newest key in a column of `fences` | A record's overlapping writes would wait for each other's commits on that row. It misses tables, stamps and fences. |
| Compare the index with the table | SQL cannot read an index alone, and a scan marks the entries of missing rows as dead. |
| **Each key and each fence in a second table** | Chosen. |

Every read compares the keys of its range in both tables, in one snapshot, and every call compares the fence. That also finds a page of either table, or of an index, that has gone back.
New rows take the places of those that vanished, while the index still leads there, and PostgreSQL does not check. So puts and deletes check which rows they have reached.

## Mending

| option | why not |
|---|---|
| Give `LostValue`, as a shard's own disk does | The index stays wrong, and a bad page can be neither read nor vacuumed. |
| Copy what can be read into new tables | A disk that gave zeros for a moment would lose all five records of one server for good. |
| **Fail the call, and set the schema aside when it can be spared** | Chosen. It is the rule for a damaged folder, and destroys nothing until the shard has refilled. |

A new schema has a new boot, so no record goes back within an epoch. The tester's lead on epochs had one more case: a database that went back whole while its shard was down was marked as lost under its old boot. That boot is now ended too.

**Cost.** Each put or delete changes two rows. With the fix of [ST3](st3-a-reload-between-check-and-commit.md), `BenchmarkCalls` on three shared cores gave 1.9 and 2.4 ms for a write, against 1.5 and 1.9, and 0.7 and 0.9 ms for a read, against 0.4 and 0.5.
The tables are in format 3. The first start copies the keys of format 2, and ends the boot, so every shard must be up for it.
One bad page refills the whole shard.

## Both tables at once

A row and its copy are both on the newest pages, so one fault can take both. A third table would only move that corner. The store now [remembers each record's highest confirmed key](../../store/postgres/tails.go), and a read that should reach it and does not is damage. That costs a lock for each call, and one key for each record.

That still left two cases.

- **The shard restarts first.** To it, those tables are the same as if the write had never come. So [each start is now a new boot](k181-a-restarted-shard-forgets-its-sessions.md), and the record must rejoin before it counts.
  We had left that, since restarts beside a dead shard would then stop routes, as in L3. Streaks prevent that, and one record that has a streak cannot speak alone.
- **A deletion had an unknown outcome.** The store then remembered no key until the next claim. It now passes over only the keys of such deletions.

`TestRowsThatVanishFromBothTablesAreMissed` expected a restarted store to report the damage, which it cannot know of. It now demands that or a new boot, and is unchanged for a store that runs on. `TestADeletionThatMayYetLandHidesNoLaterLoss` is new.

**Tests.** `postgres.TestACallThatMeetsDamageFails`, `TestACallChangesNoRowThatHasTakenAnothersPlace`, `TestRacingPutsAndDeletesAreNoDamage` and `TestFormatOfTheLayout`;
`shard.TestADamagedSchemaIsKeptWhileItMayBeNeeded`; `progress.TestADatabaseThatWentBackWhileItsShardWasDownGetsANewBoot`; `e2e.TestAShardWhoseDatabaseIsDamagedRefills`.

**Since each transaction stores a mark,** the tester's script finds no page that has only the route's rows, and cannot run. It was staged again with other rows allowed on that page, five times, in three of which they were only marks. The route waited each time, and the sale came back with the other shards.

The project's tests stage the fault without that script, by blanking pages under a running server. The guards `row-that-has-vanished-is-damage` and `read-that-lacks-a-confirmed-key-is-damage` take out the two checks, and the tests then read the gap with no error.
