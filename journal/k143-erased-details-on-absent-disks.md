# K143. Erased details stayed on disks that were away

**Found by** the model that wrote the manual, which admitted it.

**Cause.** As for [OP1](op1-deleted-records-on-a-disk-that-was-away.md).

**Fix.** A disk that returns now loses its deleted routes, moved records and dropped predecessors. The rest of this entry stays, for these reasons. Nothing can erase a disk that never returns. A predecessor is kept on purpose until it is dropped. The catalog's old records hold only names, which are kept for good anyway. A series whose backups fail is the last thing to prune.

**Cost.** As for OP1.

**Tests.** `TestADroppedPredecessorIsErasedFromADiskThatWasAway`.
