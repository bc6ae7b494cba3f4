# Z21. With short-lived workers, the gate never opened after damage

**Showed.** With `--lifetime 10s` or `15s`, one disk came back with its blob files zeroed. The snapshot's tables were repaired, but some 300 values stayed lost, and the node stayed `recovering`. No data was lost.

**Found by** an independent tester, on real processes. The fix for [Z2](z2-unreadable-tables-counted-as-refilled.md) had brought it.

**Cause.** Those values were garbage, which nobody repairs, and a shard cannot tell garbage from the rest. Garbage is deleted after a grace period, which starts afresh with each worker, and these never lived through it.

**Fix.** Garbage that the store names as lost [gets no grace](../../internal/node/lsm/mend.go). The grace is for peers that still read the table, and this copy is damaged. It goes as soon as the listing and the node's manifest have been read:
a first attempt waited for the next two ticks, and the gate stayed shut at 10 s. What counts as garbage has not changed.

**Cost.** A peer that was copying an older snapshot may have to ask another node, or start again.

**Limits.** A worker first listed its partition after 5 to 7.5 s, so repairs were slow with lives of 10 s, and a follower that never lived that long made none. Such workers collected no other garbage, nor the volumes of a bundle that was garbage. That was K125. It ended when the first listing and the grace period were [fitted to the worker's life](../../internal/node/lsm/limits.go), as `rsm.TestWorkersWithShortLivesRepairAndCollectGarbage` shows.

**Test.** `rsm.TestLostGarbageIsDeletedByWorkersWithShortLives`, with a guard. In the tester's scene at 10 s, the gate opened some 50 and 100 s after the disk was back, in two runs on busy cores.
