# A53. A `progress` that had been renamed was read as a shard's note

**Showed.** By reading [A34](a34-a-lone-up-that-hangs.md)'s fix, and then in a test. An operator who goes back on purpose sets `progress` aside. As `progress.old` it was still believed, so the disks counted as lost.

**Found by** reading. The reader is not recorded.

**Cause.** Every file whose name began with `progress.` was taken for a note.

**Fix.** Only `progress.store-N` is.

**Cost.** None.

**Test.** `progress.TestAFileThatIsSetAsideIsNoNote`, which failed without the fix.
