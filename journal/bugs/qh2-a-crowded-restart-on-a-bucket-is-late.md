# QH2. A cluster on a bucket comes back late from a restart, on crowded cores

**Open, and fixed in part.**

**Found by** `mayfly chaos --routes 10 --rate 100 --faults kill-everything`, with versitygw on the same twelve cores and a load average near 200.

**Showed.** Every route wrote again after 4.9 and 5.1 s, where 5 s is the limit. On disks it took 1.3 s, and on quiet cores 1.2 and 1.7 s. No answer was wrong.

**Cause.** Processor time, and no wait. A model tester saw it again at 3.4 to 5.1 s, and logged each request. A restart made over 2,000, each of which costs the SDK and the server far more than a disk's call does:

- about 550 reads of slots, for five shards and for `up`'s look at the first;
- 296 for the check of the server's conditions, beside those;
- two or three PUTs and GETs for each call of a rejoin, since they were repeated at each beat until one was answered.

The wait of 2.5 s for a shard that has counted further, which was a suspect, did not occur.
With one core for everything, a restart took 8.6 to 10.3 s, and on disks 2.2 to 3.5. No one change showed above that noise: 8.0 to 14.5 s without the check, 10.3 and 11.9 without `up`'s look, and 8.0 to 10.6 with fewer repeats. All of them gave 6.1 to 7.4 s.

**Fix.** A request that brings nothing new is sent only after four beats, which is twice a PUT's usual time. A small shard takes a checkpoint after 64 slots, and not 128. A later start checks the server after 15 s.
The gain is small unless the cores are starved. These ran side by side, beside other work, and are in seconds:

| | before | after | disks |
|---|---|---|---|
| each on two cores that other work kept full | 15.3, 19.3 | 8.9, 10.8, 11.0 | 2.8 to 6.6 |
| all on eight shared cores: the mean of ten, and the worst | 2.8, 3.6 | 2.5, 3.1 | 2.0, 2.7 |
| the same again | 2.2, 2.9 | 2.1, 2.5 | 1.5, 1.9 |
| on sixteen, behind a proxy that counted: the mean of four, and the worst | 2.9, 3.7 | **3.1, 3.9** | 1.8, 2.3 |

That last run made 15,154 requests in all, for 16,905. The check's fell from 1,475 to 295, and PUTs of slots and GETs of the head by 8%. Reads of slots rose from 1,015 to 1,208, so the earlier checkpoints showed no gain there.
Both builds had hit a limit of 100 s in an earlier try of it, at a load average of 400.

**What that costs.** A lone call whose request is slow waits up to three more beats for its repeat. Under load every beat has new calls, so nothing changes.

**What is left.** On starved cores a bucket still takes up to three times as long as disks do, which are [late there too](zm2-a-starved-cluster-recovers-late.md).

**Tests.** `bucket.TestALoneCallTakesFewRequestsAndARestartReadsLittle`, `bucket.TestOneRequestThatHangsDelaysALoneCallLittle` and `e2e.TestDamageInABucketStopsOnlyItsShard`.
