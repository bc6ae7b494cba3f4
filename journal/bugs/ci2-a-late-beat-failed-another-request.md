# CI2. A lock's late beat failed another request, in a test

**Found by** `.ci/run`, once, on crowded cores.

**Showed.** In `backup.TestABucketThatFailsAtAnyRequestLeavesOnlyWholeBackups`, a pruning with no fault and no deadline failed with `context deadline exceeded`.

**Cause,** by reading. Only the lock's beats have a deadline there, of 20 ms. Go's HTTP client gives a connection back before it hands over an answer that has no body. If the deadline comes just then, it closes that connection, and whichever request has taken it gets the error.
Mayfly repeats such a request, but the test had turned repeats off for all of its calls.

**Fix.** They are off only for the backup that meets the faults. The test's checks are unchanged.
