# A17. With A2's fix, a count that landed late made a whole database pass for an old one

**Showed.** By reading, and then in a test. An overloaded database could have stopped every route until an operator came.

**Found by** reading. The reader is not recorded.

**Cause.** A write that has timed out may land after the next one. The count then goes back, just as it does in a restore.

**Fix.** After a write has failed, the shard raises its claim on the count before it writes again. That fences the late one.

**Cost.** One more call after a failure.

**Test.** `progress.TestACountThatLandsLateDoesNotPutItsStoreBehind`.
