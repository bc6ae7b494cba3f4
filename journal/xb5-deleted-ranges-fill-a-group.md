# XB5. Deleted ranges made a small group refuse writes as full

**Found by** a model tester, on real processes. Of 5,000 folders with names of 998 bytes, 2,000 were deleted with a range each. Other writes then got 500 `machine_failed` for 83 s, in a group at a tenth of its limit.

**Cause.** [A flush](../internal/node/lsm/cut.go) copies each range's bounds onto every table that it touches. They count towards the size of the manifest at which a group is full, and are swept at one table a checkpoint.

**Not yet fixed.** [Limitations](../docs/limitations.md) has the remedy.

**Test.** `rsm.TestDeletedRangesDoNotFillAGroup` is expected to fail. Its limits are scaled down.
