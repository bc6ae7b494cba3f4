# K161. A cold call with many look-ups took time in the square of their number

**Found by** a model tester, by reading, after such a query had deposed some leaders. On those starved cores `6a125c19` lost leaders too, so only a package test shows the difference.

**Cause.** [XE5](xe5-small-reads-beside-large-values.md)'s fix. An excerpt put each key's range into a sorted slice. 50,000 keys took 16 ms in rising order, and 1.1 s in falling order, all in one turn of the worker.

**Fix.** [New ranges wait](../../internal/node/lsm/hold.go) until there are as many as old ones, or the next try or flush comes, and are then sorted and merged in at once.
A command's own deleted ranges still go in one by one, but its limit of 2 MiB allows only 8,000.

**Cost.** None that we measured.

**Tests.** `lsm.TestAnExcerptTakesKeysInAnyOrderAsQuickly`, `lsm.TestAFlushReachesEveryRowOfAnExcerpt`.
