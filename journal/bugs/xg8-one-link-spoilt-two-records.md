# XG8. With three replicas, one bad link sold a seat twice

**Found** by a model tester. One machine ran one node's worker and another's shard, and its link flipped a bit in the key of one write to each. Once the workers had died, the two records that had forgotten elected a leader.

The cause, the fix, its cost and the test are those of [XG1](xg1-a-flipped-count-shortened-a-record.md). The tester's script then made 50 such flips, and no seat was sold twice.
