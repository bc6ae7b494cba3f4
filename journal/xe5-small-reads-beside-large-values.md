# XE5. A call that read 750 bytes failed for reading too much

**Found by** a model tester, on real processes. 250 documents each had an author of 3 bytes and a body of 400 KB. A query for the authors got 500 `machine_failed` on all 12 tries.

**Cause.** [A block](../internal/node/lsm/table.go) ends only after the row that fills it, so a small row shares one with the large value behind it. `Get` also fetches the whole of a table of up to four pieces, whatever their size. All of that counts towards the call's limit.

**Not yet fixed.** [Limitations](../docs/limitations.md) has the remedy.

**Test.** `rsm.TestSmallValuesAreReadWithoutTheirLargeNeighbours` is expected to fail.
