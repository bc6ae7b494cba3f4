# BG9. Shards stayed down after the right objects were put back

**Found by** a model tester, who started a cluster on an old prefix, and mended that 70 s later.

**Showed.** The shards said `the bucket has gone back`, for which the manual says to restore a backup.

**Cause.** A shard that its gate refused went on publishing heads, so the right head looked older than its own. Its collector could also have deleted the right objects as they came.

**Fix.** A shard takes no checkpoint, and deletes nothing, until it has passed its gate. One that was found behind opens whatever takes its objects' place, since the gate lets in only those that have more.

**Cost.** Deleted data stays while a shard waits at its gate.

**Tests.** `bucket.TestAShardThatIsHeldChangesNothing` and `shard.TestAShardThatIsBehindOpensWhateverIsPutInItsPlace`.
