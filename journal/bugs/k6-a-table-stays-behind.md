# K6. A DynamoDB table with little room to spare stayed overloaded after it was slow

**Fixed** for a table with some room to spare. **Open** for one with none.

**Showed.** At `fa1cb86`, on the emulators of DynamoDB and Lambda, behind a queue that passed 600 requests a second. Three routes wrote well. The queue then passed 150 a second for 12 s, and 600 again. With `--lifetime 40s` it stayed
0.4 to 0.65 s behind for the 30 s that were watched, and routes wrote on and off. With `--lifetime 10m` all wrote again within 9 s. That is one run of each. A real table refuses what is over its limit, and that was not tried.

The simulator shows it with four routes whose load needs under 400 requests a second. The longest silence of a route in the 30 s after the fault, over eight seeds:

| requests a second | lifetime | `e938bad` | `648d1e9` |
|---|---|---|---|
| 600 | 10 min | all 30 s, and the table 11 s behind | all 30 s, and the table 2 s behind |
| 600 | 40 s | 23 to 30 s | 6 to 20 s |
| 900 | 40 s | 6 to 16 s | 3 to 9 s |

So it is older than `648d1e9`, and short lives are not needed. In the simulator they even help, since a leader that ends asks no more.

**Found by:** not recorded.

**Cause.** A read is three requests in a row, and a call runs on when its caller has gone. With the table 2 s behind, every call times out, and of its 600 requests a second:

- About 300 are the leaders' reads of the terms, 15 to a round. A leader kept up to eight rounds under way, and started more as those time out.
- About 110 are the workers' probes, and 80 the keeper's probes and reads of counters. These ask for no item, and yet took three requests.
- About 50 are writes. With short lives, successors add up to 60 bids.

The limiter does not help: it leaves each process 32 calls, and on Lambda each worker has its own.

**Fix.** `store.Counter` now has an empty range, so DynamoDB answers it with one request. And a leader whose shard takes 0.9 s or more keeps one round under way, not eight. Neither was enough alone:

| requests a second | lifetime | only the counter | only the rounds | both |
|---|---|---|---|---|
| 600 | 10 min | 3 to 9 s | 6 to 8 s | 1 to 2 s |
| 600 | 40 s | 1 to 7 s | 6 to 9 s | 1 to 2 s |
| 500 | 40 s | 3 to 11 s | 10 to 16 s | 2 to 4 s |

On the emulators, in one run on busy cores, every route came back and went on writing, and the queue drained. But that still took too long: 12 to 15 s from the change of the limit. For the first 5.6 s of those the queue kept its old pace,
so it is 6 to 10 s. The load there draws about 700 requests a second when it may, and workers still piled up, from 20 to 77. The simulator's workers do not, since they need no table to start. With 400 requests a second it takes 6 to 8 s.

To end a read between its requests, once its caller has gone, left that at 6 s. Bids, probes and writes were together still repeated 170 times a second, so the queue grew for as long as the table served fewer.

So the queue is now bounded where requests are made. A process that has had no answer in time for 1.5 s makes [one request every 0.9 s](../../internal/health/breaker.go), and refuses the rest, until one is answered in time. The simulator's table uses the same code:

| requests a second | lifetime 40 s | lifetime 1 h |
|---|---|---|
| 400 | 2.0 s | 1 s |
| 500 | 1.4 s | 2 s |
| 600 | 1.0 s | 1 s |

Those are the longest silences of two seeds. On the emulators, behind a new queue whose pace changes at once, with lives of 40 s and two faults a run, on four shared cores:

| routes | requests a second | longest queue: `552bef5`, now | every route wrote after: `552bef5` | now |
|--:|---|---|---|---|
| 3 | 600, and 150 for 12 s | 450, 389 | 2.6 and 1.8 s | 1.9 and 1.7 s |
| 5 | 600, and 40 for 16 s | 1,549, 582 | 7.0 and 8.3 s | 4.6 and 5.9 s |

So that queue does not show the first case even at `552bef5`. In the second row the load draws 900 to 1,000 requests a second when it may, so the table stayed full after the fault.
With 20 nodes a worker and lives of 10 min, every route wrote 3.0 s after a hang of the table, and 3.2 s after an outage. With lives of 60 s those cores were full, and routes kept losing their leaders, as they did at `552bef5`.

**What is left.** The 5.9 s above is over the five seconds. The simulator shows the like with lives of 40 s and a table of 320 requests a second, which serves 20 for 12 s: the longest silence after that was 6 to 7 s, in four seeds of four.
Such a table is at its limit even with no fault, when the same seeds had silences of 2.0 to 5.6 s. With lives of an hour and 300 requests a second, it was 2 to 4 s after the fault.

**Attempts that failed.** Such a table is 0.4 to 0.8 s behind with no fault, and over half of its requests are reads of the terms. After the fault its queue takes 2 s to drain, and the elections and handovers that follow each wait in it again.
These were built and tried in the scene of the test. None ended the bug, and none was kept.

| change | seeds that were late | why it was not kept |
|---|--:|---|
| none | 96 of 120 | |
| While the store is slow, a worker retires only in its last seconds | 3 of 24 | A store that is merely slow looks the same. Workers then end before they have handed over, and `sim.TestASlowStoreOutlastsItsWorkers` fails |
| No retirement while the worker's shard is silent, or a route of its crew is down | 12 of 24 | With no fault, 5 of 24 were late, and not 3 |
| The keeper repeats an unanswered probe after 0.9 s, and not 0.3 | 18 of 24 | It hardly helps |
| The breaker opens after 0.9 s; or it tries half as often | 14 of 24 each | The first refuses calls that would be answered. The second finds the table back later |
| One round of reading terms at a time, from 0.3 s and not 0.9 | 24 of 120 | With store calls of 0.4 to 0.8 s, the median read takes 40 to 50% longer. The test's four seeds pass, two of them with nothing to spare |
| That, with no retirement as above, and half as many tries | 3 of 120 | All of those costs |
| Always one round, with no retirement as above | 3 of 120 | No round is ever repeated beside a slow one, on any store |
| The first, with one round from 0.3 s and fewer probes | 0 of 24 | That test of slow stores fails as before |

**Cost.** While its leader's shard is that slow, a read that arrives during a round waits for a later round or an entry.
In the simulator, with calls of 0.95, 1.2 and 1.5 s, the median of 320 reads went from 1.0, 1.2 and 1.7 s to 1.4, 1.8 and 4.0 s. All were answered. The slowest took 4, 6 and 25 s before, and 4, 5 and 26 s after.
A process whose requests were lost, and not answered late, may find up to 0.9 s later that the table is back.

**Test.** `sim.TestRoutesComeBackInTimeWhenATableIsQuickAgain`, `sim.TestRoutesComeBackInTimeWhenAFullTableIsQuickAgain`, `dynamo.TestACounterIsReadWithOneRequest` and `dynamo.TestManyProcessesLeaveASlowTableAShortQueue`.
`sim.TestRoutesComeBackInTimeWhenATableWithNoRoomIsQuickAgain` is expected to fail.
