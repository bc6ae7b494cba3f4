# YB1. A dump of PostgreSQL passed over newest rows that had vanished

**Found by** a model tester, by reading, and shown on a real server with blank pages.

**Cause.** [XA6](xa6-rows-that-vanish-from-postgresql.md) is noticed in two ways: by the copy of each key, and by each record's highest confirmed key, if a row and its copy go together. A dump had only the first.
So a record without its newest write, or with no row at all, gave a dump that ended well. The first counted towards the majority by which a backup is called whole.

**What hid it.** `backup` also reads each record's head from the running shards. With the newest row gone from all five, a real backup was refused for that reason.
But it asks only for three sound heads, and those need not be the three whose dumps arrive. No whole cluster was staged so, and the loss is inferred.

**Fix.** A walk notes the confirmed tails before it takes its snapshot, and fails unless it meets each. A deletion that begins before the snapshot is taken excuses its key.
The check of an ordinary read would not do: it lapses once a later write is confirmed, which under load is at once. Damage that a walk meets now also has the shard refill.

**Tests.** `postgres.TestAWalkMissesRowsThatVanishFromBothTables` and `TestAWalkTakesNoDeletionForDamage`.
