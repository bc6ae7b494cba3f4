# K6. A DynamoDB table with little room to spare can stay overloaded after it was slow (open)

**Showed.** At `fa1cb86`, on the emulators of DynamoDB and Lambda, behind a queue that passed 600 requests a second. Three routes wrote well. The queue then passed 150 a second for 12 s, and 600 again. With `--lifetime 40s` it stayed
0.4 to 0.65 s behind for the 30 s that were watched, and routes wrote on and off. With `--lifetime 10m` all wrote again within 9 s. That is one run of each. A real table refuses what is over its limit, and that was not tried.

The simulator shows it with four routes whose load needs under 400 requests a second. The longest silence of a route in the 30 s after the fault, over eight seeds:

| requests a second | lifetime | `e938bad` | `648d1e9` |
|---|---|---|---|
| 600 | 10 min | all 30 s, and the table 11 s behind | all 30 s, and the table 2 s behind |
| 600 | 40 s | 23 to 30 s | 6 to 20 s |
| 900 | 40 s | 6 to 16 s | 3 to 9 s |

So it is older than `648d1e9`, and short lives are not needed. In the simulator they even help, since a leader that ends asks no more.

**Cause.** A read is three requests in a row, and a call runs on when its caller has gone. With the table 2 s behind, every call times out, and of its 600 requests a second:

- About 300 are the leaders' reads of the terms, 15 to a round. A leader keeps up to eight rounds under way, and starts more as those time out.
- About 110 are the workers' probes, and 80 the keeper's probes and reads of counters. These ask for no item, and yet take three requests.
- About 50 are writes. With short lives, successors add up to 60 bids.

The limiter does not help: it leaves each process 32 calls, and on Lambda each worker has its own.

**Fix.** None yet.

**Cost.** Delay only.

**Test.** `sim.TestRoutesComeBackInTimeWhenATableIsQuickAgain` is expected to fail.
