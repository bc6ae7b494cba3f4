# TJ1. With many routes, a shard whose disk had been away never served again

**Found by** a model tester, with 52,000 routes of long names.

**Cause.** A run that is refilling lists its records in each count, and the list outgrew the 4 MB of a write. The shard could then not count, and so kept no lease.

**Fix.** A history lists at most 12,288 records. A run that has more counts as having them all, which can only make an earlier disk lose more.

**Cost.** If a stand-in has refilled that many, the real disk then loses all its records. A route that was waiting for it needs `accept-loss`, which still finds its logs.

**Test.** `progress.TestTheListOfRefilledRecordsNeverOutgrowsAWrite`.
