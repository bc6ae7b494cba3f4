# A16. With A2's fix, a shard that refilled on a slow store lost its lease

**Showed.** By reading, and then in a test.

**Cause.** One loop counted and looked for records that had refilled, and then rested ten times as long as the look had taken. A look of half a second was enough to outlast the lease.
The lease also ran from before the count was written, so a slow store used it up.

**Fix.** The looks run beside the count. The lease runs from when the witnesses are told.

**Cost.** None.

**Test.** `progress.TestAShardThatRefillsKeepsItsLeaseOnASlowStore`.
