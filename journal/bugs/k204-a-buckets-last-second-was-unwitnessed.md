# K204 and K205. A bucket could lose its last second unseen

**Found by** model testers, who read the code. It has now been staged, with a proxy that confirms a log's PUTs and drops them.

**Showed.** After a restart the shard served without an acknowledged sale, in 3 runs of 3. A shard that had seen its bucket go back likewise forgot that, if it was killed just then.

**Cause.** A shard in a bucket took no steps, so its witnesses knew only of whole seconds.

**Fix.** Each slot that changes a record raises the shard's step, and answers wait until witnesses have saved that, as on a disk. A bucket that lacks a step stays down. A call that gives up before its slot lands owes that step, so no later read shows the write unwitnessed.
To store each step by a call of its own needed no new code, but would have doubled the PUTs that a booking waits for.

**Cost.** No request more, but a save in the data folders after each PUT. At 200 holds a second on two crowded cores, the median went from 58, 46 and 31 ms to 61, 54 and 68 ms in three pairs of runs.
Writes now need as many machines as on disks: on 6 to 64, they wait while half are down.

**Still open.** The loss is noticed, and not repaired. DynamoDB has no steps, since functions write to it directly. A shard that is resumed from a snapshot of its memory can still leave its log damaged (K206).

**Tests.** `e2e.TestABucketThatLosesItsLastWritesStaysDown` and `bucket.TestEachWriteThatEndsIsCoveredByAStepInItsOwnSlot`.
