# MV5. A moved record stayed for good on a disk that returned

**Found by** a model tester, on real processes. A shard that had been healed away started once with no volume, and then with its own.

**Cause.** The sweep erased the record on the empty folder, and the catalog forgot it.

**Fix.** [The gleaner](op1-deleted-records-on-a-disk-that-was-away.md) finds it. It waits while the route lacks most of its records.

**Cost.** As there.

**Tests.** `TestAMovedRecordIsErasedFromADiskThatWasAwayUnlessItIsTheLast`.
