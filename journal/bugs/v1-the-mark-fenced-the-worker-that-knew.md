# V1. A shard that found its disk behind ended the workers that remembered the lost writes

**Showed.** By reading, and then on real processes. Three records had a hold. Two disks went back and were found out, under workers that ran on. The third record went back unseen,
and the other workers and the gateway died. The route went on, and the seat was held a second time.

**Found by** reading. The reader is not recorded.

**Cause.** Two sound rules met. A shard marks the records of an old disk as lost, and claimed each to do so, with the next incarnation. A worker whose shard has restarted bids for that same
incarnation, to store its [memo](a24-only-others-know.md). It lost, and left with the only copy. So memos were kept for empty disks, but for an old one only if its record had changed hands since.
The simulator has no such shard, and its stories about memos wipe their disks.

**Fix.** A shard whose store has not served under its boot makes no claim, since that boot has fenced every worker already. It stores the mark as the next value of whoever wrote last.
A database that goes back under its boot is marked under a new claim, as before.

**Cost.** None is known. Those workers now live on, where each had to be replaced. The mark's format is the same.

**Test.** `e2e.TestTheWorkersOfDisksThatAreBehindRememberABooking`, `progress.TestTheWorkerOfADiskThatIsBehindCanClaimAgain` and `progress.TestTheWorkerOfADatabaseThatGoesBackUnderItsBootIsFenced`.
