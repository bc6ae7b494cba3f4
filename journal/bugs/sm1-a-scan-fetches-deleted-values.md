# SM1. A scan over deleted keys failed for reading too much

**Found by** a model tester, on real processes. In `examples/kv`, 600 values of 100 KB were deleted one by one. From the next leader on, every listing of the one key that was left got 500 `machine_failed`.

**Cause.** [A scan](../../internal/node/lsm/txn.go) fetches the blocks of the dead values under each tombstone, and they count towards the call's limit. Tombstones are too small to make a merge due.

**Fix.** The limit [counts only what a call reads](xe5-small-reads-beside-large-values.md). And a [scan](../../internal/node/lsm/scan.go) that has passed 1 MiB of deleted rows on end cuts that range, as `DeleteRange` would. That changes no answer and no digest. Later scans skip the range, and a sweep frees its room.

**Cost.** The first scan still fetches the dead values once. So does each new leader's, until a snapshot has the cuts. The streams' trees cut nothing, since a cut's bounds would keep deleted keys beyond an erasure.

**Tests.** `rsm.TestAScanPassesDeletedValues`, `rsm.TestDeletedValuesThatAScanHasPassedAreFreed`, and `rsm.TestACallThatPassesMuchAgreesWithTheModel`, with two guards.
