# TS6. Restarts of a stand-in condemned the real disk

**Found by** a model tester, on real processes. Three volumes were not mounted, and their empty stand-ins refilled 1,000 records each and restarted 13 times. The routes that waited for the real disks stayed down when those returned.

**Cause.** Each run listed its refilled records anew, and [TJ1](tj1-a-list-that-outgrew-its-count.md)'s bound counted every list. Beyond it, a stand-in supersedes all records.

**Fix.** A record is listed only in the last run that had it. A disk that lacks an earlier run lacks that one too.

**Cost.** None.

**Test.** `progress.TestRestartsOfAStandInTakeNoMoreFromTheRealDisk`.
