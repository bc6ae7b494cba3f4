# Z80. A trial restore took over the stopped original's database, through another pooler

**Showed.** The original's server had restarted, and a trial was given its database through PgBouncer. The restore succeeded, and the original then refused to start.

**Found by** [giving clusters the wrong stores](../decisions/wrong-stores.md#smaller-ones).

**Cause.** The original was known by its boot, which a restart changes, or by its address, which a pooler changes.

**Fix.** A shard now notes the server's system identifier and the database's name beside its count, and a restore refuses a database that still has both.
We had rejected that once, because a physical copy has them too. But the manual already asked for a new name, and nobody renames a database by a slip.

| other option | why not |
|---|---|
| A mark in an unlogged table, which `pg_basebackup` leaves out. | A crash empties it too. |
| The server's own port, address or data folder. | Copies on other hosts share those as a rule, and a failover changes them. |
| Take a lock through the new URL, and look for it at the old address. | It sends the trial's password to an address that nobody gave it, and fails where the trial cannot reach that. |

**Cost.** A physical copy must be renamed, and the refusal says so. A database on which no shard of this release has run is known only as before.

**Test.** `e2e.TestATrialIsRefusedTheOriginalsDatabaseBehindAPooler`, which was expected to fail, and `postgres.TestADatabaseKeepsItsIdentityUntilItIsRenamed`, as an ordinary user.
