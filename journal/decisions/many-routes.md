# A hundred thousand routes

**Problem.** [Sleep](sleep.md) takes an idle route's workers away. Reading the code showed how much else grew with every route. No run was made of the old code at this size, so the costs "before" below are calculated.
Local figures are single runs on three cores of a busy machine. The others are from two runs on a 32-core AMD EPYC VM, of which [the second is in the manual](../measurements/figures-up-to-0.3.0.md#a-hundred-thousand-routes).

## The list

Each gateway, keeper and `up` held every entry decoded three times, some 90 MB. A dozen of the steward's jobs walked them all each second, and so did each question to the registry.

| option | |
|---|---|
| Gateways look up one name at a time | Least memory. But a first call would need the catalog, and keepers need the whole list anyway. Not built |
| Fixed rows, with rare fields in a map | A restore or a drain makes the rare fields common. Not built |
| **Pages of entries in their stored form, which never change** | 55 bytes a route, and no pointers. Two lists share their unchanged pages, so the changes come cheaply. A page is also an item of the shards' copies |

A list also knows which entries are unsettled, and counts the groups that are alike. Those answer nearly every repeated question. With that and the shards' small leaves, 100,000 routes without workers idled on 0.23 cores and 1.9 GB.
An idle steward makes 2,355 calls in three minutes with 3,996 sleepers, and 2,625 with four times as many. `steward.TestAnIdleClustersWorkDoesNotGrowWithItsSleepers` holds it to that, and counts allocations too.

## The rest

| what grew | change | result |
|---|---|---|
| A shard gave each record a leaf of 2 KB, and as much of its reserve file | A first leaf grows as it fills | 23 MB a shard, for over 200 |
| Garbage from a start or a burst stayed for minutes | An idle server gives it back | 15 s after a local restart, 0.7 GB for 2.4. Names were indexed by hash in the same step |
| A new leader of the catalog fetched the list piece by piece | Clients read 16 stretches of revisions at once | Locally, from 5.1 s to 4.4 after the catalog served. Ten clients filled the three cores, so that shows little |
| The views described every route | Sleepers are a bitmap, and are streamed on demand | `mayfly status` takes 0.5 s, and all routes 1.2 s |
| The planner read one record of each route, and planned over all in each second | It weighs those that are awake, repeats no empty plan, and samples the idle | A drain among 250,000 still took a third of a core. It also made the keeper think itself paused, so the walk now takes many turns. That was not run again |
| A restore read 32 routes' dates at a time | 512, and failures again by 32 | The first start took 34 s. Before, it had not finished after 64 |
| A gateway kept each route that it had called | It forgets idle ones | Not measured |

**The limit is 250,000 routes.** Locally they were created in 241 s, restarted in 10 s, and `mayfly status` took 0.6 s. A drain began to move records after 90 s of weighing.
After a full restart in the middle of it, only 34 moves finished in two minutes. That run allowed only three crews, and a move waits for its route's other records to catch up.

## Shifts, and a crowd

In the first run, 2,000 routes at 22,000 writes a second had 37 workers and took 22 cores. Busy routes wake first and so share a shift, which was split at 12,000 calls a second. A stored crew carries twice that.
A shift now takes as much as a stored crew. The second run had 21 workers, but at half the load, so it does not show what that gained.

A wake costs about 3 ms of processor time, and its profile is flat: claims, reads, an election, and mail. So a crowd can only be spread out. These are the other routes' write p99, and when the last sleeper had written:

| | before | all at once | in line, away from busy shifts |
|---|--:|--:|--:|
| locally, 2,000 beside 500 writes/s | 20 ms | 397 ms, 2.2 s | 74 ms, 5.0 s |
| 10,000 beside 22,000 writes/s | 32 to 53 ms | 324† ms, 4.0 s | 561† ms, 7.7 s |
| 10,000 beside 11,000 writes/s | 21 ms | 815† ms, 4.6 s | 73 ms, 7.1 s |

† The generator fell behind.

The line won where the machine had room, and lost where it was full anyway. **It still misses the goal,** which is twice the p99 before. The crowd's 75 new workers and their wakes take seven more cores.
A slower line has only 3 s to spare. Its price is that a lone first call waits behind the crowd.

## The default stays 0

In the day of 96 s, sleep saved a fifth of the worker-seconds, and its night took 0.7 cores for 5.2. But write p99 went from 116† to 692† ms.
**A wrong guess** was that the wait could be compressed with the day. Customers' calls were not, so with 3 s thousands of routes slept and woke all day long, on more workers than without sleep.
A real day with a wait of minutes should do far better, and has not been run. What the runs do show: sleep pays for routes that are idle for much longer than `--idle-after`, and harms those that are called about that often.

## Left as it is

- Every new route, and after a full restart every route, is woken once. For 100,000 that ended 142 s after the first start.
- If the keeper that plans is not the one that has the sleepers, it weighs them all, at 20 reads a second on average.
- While the catalog is down, a process with no list reads the whole copy from every shard: 5 MB each.
- Idle gateways kept 88 MB each in the second run, beside the generator's followers and connections. Without those they had 22.
