# QH1. A checkpoint thwarted the takeover of a shard in a bucket

**Found by** seed 77 of `bucket.TestStorms`.

**Showed.** A process that had no rival failed to open a shard, with `another process has taken the shard over`. Nothing was lost.

**Cause.** The last owner still ran, and published a checkpoint between the newcomer's read of the head and its write. Any other head was taken for a rival's.

**Fix.** The newcomer reads the head again, and gives up only if the run has been raised.

**Test.** `bucket.TestACheckpointDoesNotThwartATakeover`.
