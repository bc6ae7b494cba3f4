# BF7. Restores into one PostgreSQL database failed with "duplicate key"

**Found by** a model tester, in 5 restores of 75, when five machines began together.

**Cause.** The first shards to use a database all make the schema `mayfly_server`, in turn, under an advisory lock. Each had looked for it before that. Such a lock does not refresh a session's cache of names, so the one that had waited still took the schema for missing, despite `IF NOT EXISTS`.
The tester had guessed at the shards' own schemas. Any first start could meet it too.

**Fix.** That one statement takes a duplicate for success. It costs nothing.

**Test.** `postgres.TestShardsThatPrepareANewDatabaseTogetherBothSucceed`, which gave that very error every time.
