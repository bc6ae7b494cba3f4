# QN4. A restart forgot that the bucket had been seen to go back

**Found by** a model tester, who read the code and then staged it on the fake bucket.

**Showed.** A shard stopped with `the bucket has gone back`. Once its process had restarted, it opened without an acknowledged write.
That takes a loss which spans a checkpoint but no count, so under a second, and a read that meets it before any write does.

**Cause.** Only the process knew. The witnesses know of whole seconds, and a write would have left a slot whose base is missing.

**Fix.** A store that has stopped for that reason sends such a slot as it closes. No later run opens the shard if its base is lost. If only the head went back, the log is whole and the shard opens.
A process that is killed at that very moment, or cannot reach the bucket for 4 s, still leaves no mark.

**Test.** `bucket.TestALossThatItsOwnerHasSeenOutlastsARestart`.
