# The search for erased text missed one marker in fifty

**Showed.** `e2e.TestWhateverIsDeletedLeavesEveryFileAndNothingElseDoes` twice did not find an append's marker in a series.

**No append was lost.** On `17bf798e`, 60 streams got 420 markers, and were backed up. The search missed 8. All 8 were in the dumps' pieces once those were decompressed, and all 60 streams came back whole from a restore.

**Cause.** A table's pieces are compressed with S2, and the search looked for all 26 letters in a row. Seven of the 8 lacked only their last letter. One time in 32 that is the same as the neighbouring row's, and so becomes part of the copy that follows it. The eighth was broken after 17 letters.
So the search could as well miss what should have been erased.

**Fix.** Any eight letters in a row of a marker now count, which finds all that the old search did. To decode the pieces was the other option. But the bytes that matter most lie in a file's free room, where no index leads to them, and their piece may be half overwritten.

A trace does not show that something is kept whole. So the test now also restores the series, repeats the kept stream's key and producer, and reads back its bytes and the kept booking. A long append has a marker in its last part too.

**Tests.** `e2e.TestTheSearchSeesIntoCompressedAndSplitPieces`. The search is shared with `TestACustomersDetailsAreErasedAfterARetirement` and the test of a series in `backup_series_test.go`.
