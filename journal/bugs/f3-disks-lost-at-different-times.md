# F3. The test of a backup of missing disks lost its three disks at different times

**Showed.** `e2e.TestABackupOfMissingDisksIsNotCalledWhole` failed in one full run of four: the refusal named the routes, and not `$catalog`.

**Found by** the first search of `52f117e`.

**Cause.** The test was wrong, and the backup right. Each shard looks at its folder every 500 ms, so one could go on serving after the other two
had come back empty. A group refilled those two meanwhile, and survived the third.

**Fix.** The test keeps the three shards dead until all three disks are gone. It demands what it did.

**Cost.** None.

**Test.** The same.
