# A23. Two workers knew that their disks had gone back, and the route went on without their writes

**Showed.** In the simulator, in a review of the fix for [A4](a4-worker-forgot-its-record.md). A booking was on three disks, which went back to just before it. One of the three workers died.
The other two marked their records as lost, two lost records stop nothing, and the booking was gone. Both had had it in memory.
On real processes, five disks lost their last half second and three workers of each route died: 359 holds were lost, and their seats sold again. With the fix, none was.

**Found by** a review.

**Cause.** A worker only marked its record. That helps only if a majority do, and it also stopped routes that had everything on the other two disks.

**Fix.** The worker appends what the record lacks, from memory (`wal.Log.Mend`). The record is then a suspect like any other, and a rejoin takes its log. So one worker that had a write is enough, and no operator is needed.
It does so only if the disk's log is a prefix of its own, from the same epoch, so a worker that has slept through an accepted loss brings nothing back to a disk that has been through it. Otherwise it marks the record, as before.
A first fix restored the vote too, and a seed found a zombie storing one that its successor had cast otherwise. Only the term is restored. Nor did it bound the log, which is [A40](a40-a-mended-log-was-too-long.md).

**Cost.** A worker keeps its entries in memory while its shard is away. A failover that lagged now shows only as an error in the launchers' logs. A mended record no longer counts towards a stop. For a record that cannot be mended, see [A24](a24-only-others-know.md).

**Test.** The stories *two workers outlive their disks* and *majority is mended from memory*, and `wal.TestOnlyAPrefixFromTheSameEpochIsMended`.
The stories of A4 and A21 now use disks from before a rejoin, which no worker mends, and demand the same stop.
