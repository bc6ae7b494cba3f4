# ST6. `up` started nothing while one of several databases was recovering

A model tester restarted `up` while one of five servers was shutting down. It ran no server at all, although four databases were enough.

**Cause.** The check of stores passed over a database only for a network error. Any other passing refusal held the whole machine.

**Fix.** A machine that has served passes over a store that is unavailable for any reason. Each shard checks its own store anyway, so that costs nothing.
By reading, a keeper's machine still waits for Lambda and `DescribeTable`.

**Test.** `e2e.TestADatabaseThatIsRecoveringStopsOnlyItsOwnShard`.
