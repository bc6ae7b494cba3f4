# K143. Erased details stayed on disks that were away

**Found by** the model that wrote the manual, which admitted it.

**Cause.** As for [OP1](op1-deleted-records-on-a-disk-that-was-away.md).

**Fix.** A disk that returns now loses its deleted routes, moved records and dropped predecessors. 

**No fix exists for the rest,** and [the manual](../../docs/operate/erase.md#what-stays) lists it:

- Nothing can erase a disk that never returns.
- A predecessor may have the only copy of a confirmed sale, and nothing overwrites it until it is dropped. A retirement in its successor is no part of its history, which may have other customers on a sailing of that name.
- A series whose backups fail cannot tell a cluster that has erased something from one that is destroyed. In the second case its latest backup is all that is left.

The catalog's moved records could be erased, and are not. They hold no customer's data, and their names are kept for good anyway. A worker with old orders would then find them empty, and the catalog has nobody to ask whether that is a loss.

**Cost.** As for OP1.

**Tests.** `TestADroppedPredecessorIsErasedFromADiskThatWasAway`. `backup.TestASeriesWhoseBackupsFailIsPruned` and `steward.TestTheCatalogsMovedRecordIsErased` are expected to fail.
