# WY1. A whole shard waited while one call connected to PostgreSQL

**Showed.** With the server 50 ms away and 15 writes a second, write p99 was 117 and 140 ms, where 0.2.0 had 75. No answer was wrong, and no release had the bug.

**Found by** a model tester, in [timing the other ways in](../measurements/other-ways-in.md).

**Cause.** A transaction took its step before it had a connection, and every later answer waits for that step. A new connection takes several round trips, and one that has been idle for a second is pinged.

**Fix.** It takes the step once it has the connection. A call that gets none now leaves no hole to be filled either.

**Test.** `postgres.TestATransactionTakesNoMarkUntilItHasAConnection`.
