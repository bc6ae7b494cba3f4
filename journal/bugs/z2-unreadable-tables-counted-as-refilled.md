# Z2. A disk whose tables were unreadable counted as refilled

**Showed.** One shard at a time was stopped, had its blob files zeroed, and was started. Its node followed within 2 s, and the runbook's gate was 0. After three such disks, the other two
were replaced by empty ones. The route stopped for good, and none of 300 bookings could be read. It happened in three runs of three.

**Found by** an independent tester, on real processes.

**Cause.** A node votes once its log is sound, and a follower reads none of its tables. The shard knew of the loss, but the gate had only the nodes' word. And a node learned of one lost
value in each listing, so it repaired one table in three seconds: 11 MB took over two minutes. What the scrub found after a worker's first listing waited for up to ten minutes more.

**Fix.** A shard says which partitions it has not read through since it started, and which have lost values. The admin port [joins that](../../internal/daemon/admin/doubts.go) to the keepers' word:
`/metrics` counts such a node as recovering, and so too one whose shard does not answer. The view of a route gives it a trouble, and the role `recovering` unless it leads.
A node's own word would not do, since each new worker would start without it. Votes, elections and keepers are as they were.

- A listing names up to 16 lost values. A node repairs their tables together, and asks again at its next tick. While its partition is unchecked it asks every ten seconds.
- The first scrub runs at up to 25 MB/s, and tries a partition again if it could not read it.
- The cleaner does not move a lost value that a restore has put, since the shard then forgot it.
- Files that were set aside are not deleted on the strength of a record in doubt. Setting them aside is as it was: it destroys nothing, and the route may be unable to mend the others until then.

**Cost.** After any restart of a shard the gate stays shut for 40 s or more a gigabyte, and `mayfly status` names the nodes meanwhile. The first scrub takes five times as much of the disk, for a fifth of the time.
The nodes of a dead shard count as recovering. Each view of routes asks every shard once more. No stored format has changed, and an older worker ignores the new key in a listing, but still repairs one table at a time.

**Limits.** A shard or an `up` of an older program has no such doubts. Damage that befalls a running shard after its first scrub is unknown until something reads it, which may take a day: see [Z20](z20-one-loss-and-no-scrub.md) and [Z24](z24-damage-that-nothing-has-read.md).

**Test.** `e2e.TestADiskIsNotShownAsRefilledUntilItsTablesAreRepaired`, `rsm.TestManyLostTablesAreRepairedAtOnce`, `diskstore.TestAPartitionIsInDoubtUntilItIsReadThroughAndMended` and
`admin.TestNoFilesAreDeletedOnTheStrengthOfADiskInDoubt`, with three guards. In the tester's scene all 300 bookings are now read back, with five replicas and with three, and the gate opens 4 to 24 s after each damaged disk's return.
