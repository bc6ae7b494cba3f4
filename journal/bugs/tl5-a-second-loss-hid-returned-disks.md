# TL5. After a second accepted loss, nothing said that the first one's disks were back

**Found by** a model tester, on real processes. `mayfly predecessors` and `drop` left out "ITS DISKS ARE BACK" for a predecessor that had the only copy of a hold.

**Cause.** They compared its best log with the one that the route went on from, and the catalog keeps that only for the latest loss.

**Fix.** An acceptance closes every record that it chooses from. So an earlier predecessor's best log is compared with the best of its closed records. If those have been lost since, it warns needlessly, which is the safe side.

**Cost.** None.

**Test.** `admin.TestTheDisksOfAnEarlierLossAreSeenToBeBack`.
