# SM1. A scan over deleted keys failed for reading too much

**Found by** a model tester, on real processes. In `examples/kv`, 600 values of 100 KB were deleted one by one. From the next leader on, every listing of the one key that was left got 500 `machine_failed`.

**Cause.** [A scan](../internal/node/lsm/txn.go) fetches the blocks of the dead values under each tombstone, and they count towards the call's limit. Tombstones are too small to make a merge due.

**Not yet fixed.** [Limitations](../docs/limitations.md) has the remedy.

**Test.** `rsm.TestAScanPassesDeletedValues` is expected to fail.
