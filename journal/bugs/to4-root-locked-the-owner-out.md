# TO4. A check by root locked a series' owner out

**Found by** a model tester, on real processes. Root ran `restore --check` on a series from `6a125c19`, and every later backup by the service's user failed.

**Cause.** XF7's fix. Whoever came first made the file `READING`, for itself alone.

**Fix.** Root gives a lock's file to the folder's owner. It follows no link to it.

**Cost.** None.

**Test.** `backup.TestRootLeavesASeriesLockToItsOwner`.
