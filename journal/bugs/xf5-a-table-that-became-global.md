# XF5. A table that became global was not refused

A model tester added a replica to a running cluster's table. Nothing refused or reported it until `up` was restarted.

**Cause.** Busy shards never described the table again. A function did, but took the refusal for a passing failure, and identified the table by its counts.

**Fix.** The refusal stops the store, and each shard describes its table every ten seconds.

**Cost.** That call. Bookings now stop while the table has a replica, as was promised.

**Test.** `dynamo.TestAStoreStopsWhenItsTableBecomesGlobal`.
