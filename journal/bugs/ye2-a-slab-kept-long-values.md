# YE2. A slab kept a worker's last long values in memory

**Found by** a model tester, in [a review of our own Raft](../measurements/review-of-own-raft.md). It was in no release.

**Cause.** To save an allocation, a log's write took its list of one item from a slab of 32, which the worker holds. An item points to its value, so up to 32 values stayed alive after they were stored,
for as long as the worker was quiet. With entries of 128 KB that is 4 MB or more, which is all that a machine allows for a worker of one node.

**Fix.** Only values of up to 4 KB go in the slab. Clearing an item once it is confirmed would not do: its frame may still ride in a later call.

**Test.** `wal.TestALongValueIsLetGoOnceItIsStored`. Without the fix, 20 values of 20 stay.
