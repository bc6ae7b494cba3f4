# Z13. Retries escaped the bounds on a replay

**Showed.** A library machine with answers of 200 KB took 600 writes, and then 3,000 retries of them. When its leader was killed, the next write
waited 10 s, four times of four, while the new leader fetched 600 MB. Nothing was lost.

**Found by** an independent tester, on real processes.

**Cause.** A hole in [R3's fix](r3-unbounded-replay.md). A retry is logged, and its replay fetches its receipt and its first answer. But only a command
that was decided for the first time counted towards the next snapshot.

**Fix.** Every logged command counts, with the blocks that it read ([`Txn.Pass`](../../internal/node/lsm/txn.go)). No format changes. Each leader chooses
for itself when to make a snapshot, and no outcome depends on that, so old and new programs need not agree. A log that an older leader wrote can still be slow to replay.

**Cost.** More snapshots in a storm of retries, as for the same number of new commands.

**Test.** `rsm.TestAReplayOfRetriesDoesNotFetchMoreThanARecoveryHasTimeFor`, `rsm.TestAReplayHasFewRetriesHoweverShortTheyAre`. With the tester's
script the next write now took 0.8 and 0.4 s.
