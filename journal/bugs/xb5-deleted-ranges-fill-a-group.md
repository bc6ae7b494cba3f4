# XB5. Deleted ranges made a small group refuse writes as full

**Found by** a model tester, on real processes. Of 5,000 folders with names of 998 bytes, 2,000 were deleted with a range each. Other writes then got 500 `machine_failed` for 83 s, in a group at a tenth of its limit.

**Cause.** [A flush](../../internal/node/lsm/cut.go) copies each range's bounds onto every table that it touches. They count towards the size of the manifest at which a group is full, and are swept at one table a checkpoint.

**Fix.** They no longer count, and a manifest stores each bound once. If they alone take twice that room, a command that deletes a further range is refused as busy until the sweeps have caught up. No other write is. At first we left the copies, and the tester's deletions were then refused for over 20 s.

**The runaway.** [Two simulations](l73-a-page-across-a-leap.md) had a leader write thousands of small tables a second. We took that for this bug, but one of them deletes no range. Its tree had hundreds of tiny tables, so its manifest had 75 parts, and each step of a merge or a sweep wrote all of those for one table.
A [step](../../internal/node/lsm/merge.go) now makes as many tables as the manifest has parts, up to eight at the real size, and a merge's step begins none after half a second. We did not trace the other simulation.

**Cost.** A new form of a manifest's cuts. With a manifest of over 1 MiB, a step holds up to eight tables in memory, and a sweep may rewrite clean tables between two others.

**Tests.** `rsm.TestDeletedRangesDoNotFillAGroup`, `rsm.TestFurtherRangesWaitWhileTooManyAreUnswept` and `rsm.TestALargeTreeDoesNotWriteItsManifestForEachTable`. The first had failed for another reason: at its scale, the group was full before anything was deleted. It now checks that.
