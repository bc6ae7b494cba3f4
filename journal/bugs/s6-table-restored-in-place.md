# S6. A DynamoDB table that was restored under its own name sold seats twice

**Showed.** On the emulator, the table was deleted and restored under a running cluster. A seat that was held was given out again.

**Found by** the first search of `52f117e`.

**Cause.** The store worked out its boot once, when it was opened. So the old records stayed trusted.

**Fix.** The store stops at the first call that finds no table. The shard opens it again under the new table's boot, and says `its --store is behind`.

**Cost.** None.

**Test.** `dynamo.TestAStoreDoesNotOutliveItsTable` and `e2e.TestATableThatIsRestoredUnderItsOwnNameIsBehind`.
