# K284. What the tests of the outside stores missed (fixed in part)

**Found by** model testers, who planted bugs in the bucket store, and read which faults `chaos` skips.

**The bucket's storms caught no ignored seal.** A zombie reads the head every 70 ms, and so learned of its successor before any seal mattered.
Each storm now ends by holding up an owner's slots, replacing it, and letting only those land. Of the 40 seeds, 34 then caught an ignored seal, and 25 a deleted one. The guard `storms-notice-an-ignored-seal` keeps that so.

A first try caught it in two seeds. It held up the zombie's reads of the log too, and a slot that is refused is read back before it counts.

**`chaos` skipped `back-up` on an outside store,** for want of a second store to restore into. `chaos.TestABackupOfAnOutsideStoreRunsBesideIt` gives it one, on PostgreSQL and on a bucket.
At first we added the fault to the clusters that run side by side. On four busy cores their generators then fell behind, so it runs by itself.

**Left.** `mayfly chaos` itself has no flag for such a store, so it still skips that fault there. `run-a-copy` is skipped on them too, as is `back-up` on DynamoDB. The simulator does not run the bucket store.
