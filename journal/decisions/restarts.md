# Restarts, storms and one bad machine

## The problem

At the peak, a kill of every shard stopped routes for 4.6 s, and a kill of everything for 5.15, which breaks promise 5. [Real machines](../measurements/real-machines.md) took up to 5.7 s after a power cut.
One crew of 500 routes on five cores showed the same: 5.2 s at 6,500 writes a second. We had every process note the time of each step.

| seconds after a kill of everything | the floor | one crew, before | the peak, after the first four changes below |
|---|--:|--:|--:|
| the shards listen | 0.4 | 0.4 | 0.6 |
| the keeper knows the routes | 0.4 | 1.4 | 0.7 |
| it has launched their workers | 0.4 | 1.8 | 0.9 |
| the last has started | 0.9 | 2.2 | 1.6 |
| the last log is read | 1.5 | 3.1 | 2.1 |
| the last record has rejoined | 1.7 | 3.5 | 2.5 |
| nine leaders in ten have replayed | 2.1 | 4.0 | 2.7 |
| the last route has decided a hold | 2.2 | 5.2 | 3.5 |

The floor is reasoned. It has the slowest of 20 cold starts, 48 MB of logs at 75 MB/s, a dozen store calls in a row with their tails, and 0.3 s of replay on each worker.

**We first guessed that the work of each node was the cost:** its claim, its question to the catalog, and its reads of the others. All but the claim and the log already share calls, and they took a tenth of the workers' time.
Most of the excess was waiting.

## What each change gained

Simulated times are the median of nine seeds of `sim.TestARestartOfEverythingTakesOneRoundOfStarts`, from the keeper's start. Real ones are single runs of one crew at 4,000 to 6,500 writes a second, on five cores of a busy machine, and vary by about 0.2 s.

| change | gain by itself |
|---|---|
| **A new keeper takes its first list from the copies.** It read them after 0.25 s, but looked at them only when it had waited 1.5 s for the catalog. So the routes' workers started after the catalog served. | 1.82 to 1.25 s, simulated |
| **It does not bid blind.** If a shard was still reading its disk, the keeper bid 1 for each of its records, which always loses. | 2.38 to 2.25 s with the shards 1.2 s late, and 10 starts for 15 |
| **A courier sends a new leader its three newest writes at once.** A route that had been down went to the head of the gate's turns, but so did all the others, with eight calls each. That rule is gone. | The last hold came 0.9 s after the last replay. With one write sent so, it came after 0.4 to 0.5 s, since that one is not always a hold. With three, it came within 0.2 s of the last route's first write |
| **A rejoin reads only the end of a log that is a little ahead.** After a kill of the shards, two rejoins in five read a peer's whole log for an entry or two. | The median such rejoin went from 190 ms to 60 to 110 |
| **A single machine's keeper calls no roll** if its launcher has just listed no worker. | 0.3 s |
| **A large slot's counters are read in one call.** A launch waited for the slowest of 500 reads, and the peak's 20 launches for five rounds of them. | The launch came 83 ms after a kill, for 113 to 126 |
| **The first leaders are spread.** Records that rejoin together now leave each other 120 ms to stand. | The busiest worker leads 102 to 111 of 500 routes, for 216 to 232. On five cores the restart was no shorter |

The short read is the only change that bears on safety. It rests on Raft's rule that two logs which share an entry share all before it, and has two guards.
The simulator's logs are too short for it, so we lowered its threshold to zero for one soak. 10,390 seeds took that path 3,024 times, and none failed.

Ten machines as processes, all killed and started together, had every route write after 2.25 s, at 500 writes a second. The first 0.6 s is the seeds' [wait for machines that know better](../../docs/limitations.md#lost-data-and-wrong-answers), which stays.

## Storms

A crew that loses three of five needs only one new worker for each route. Each began at another place in the list, which left up to three fifths of it to one of them.
Now each takes a third, and leaves for last the routes that another has reached. The keeper also starts all three at once. At 6,000 writes a second, one run went from 1.8 s to 1.3. Seven at 4,000 took 1.0 to 1.4 s.

| ms after three of five workers are killed, in one such run | half of the routes | nine in ten |
|---|--:|--:|
| the first new worker has started | 250 | 250 |
| the route has a majority | 408 | 518 |
| it has a leader | 616 | 912 |
| it has written | 838 | 1,002 |

**The goal of 1 s is still missed, but no longer for the logs.** The two survivors win nearly all elections, since their logs are the longest. Each spends 0.6 to 0.7 s of its one core, a third of it on replay, and the rest of its profile is flat.

## What lost

| tried | what happened |
|---|---|
| No roll call on several machines either | 0.2 s quicker, but keepers that had yet to hear of each other launched 28 workers for 15 slots. It is not in the history. |
| A window of reads that fills the link, in place of the pace (`d65d47d2`) | 1.6 s for 1.2, and 1.10 for 0.91 in the simulator. |
| New workers rest for 0.3 s once every route has a majority (`a62deaf4`) | 1.20, 1.29 and 1.31 s for 1.38 and 1.40, but 1.04 for 0.91 in the simulator. Too little for another rule. |
| A worker that outlives its shard keeps its log, and reads only the record's head | Not built. It would save about 0.7 s at the peak, but a record would count as caught up before anybody had read it back. |
| A node votes and appends before it has read its log | Not built. Until then it could leave no memo of what it had acknowledged. |

## One bad machine of fifteen

**The first run met the goal, and was worthless.** The phases harmed the last launcher, which ran no worker, and each later fault struck a machine that the one before had emptied. New phases strike the machine that leads the most routes, and each fault has a run of its own.

That showed a slow machine to be the worst case. Its workers passed on a route every 12.5 ms, by timers that were themselves late, and in any order. They now keep that pace by the clock, and pass on the busiest first.
With 667 routes in a crew, write p99 was high for 4 s, where it had been for 8. In the simulator, nine tenths of 70 routes had gone after 0.8 s, for 2.5.

**That case still [misses the goal](../measurements/figures-up-to-0.3.0.md#one-bad-machine-of-fifteen).** By its timings, a crew takes over a second to judge a worker slow. A pace of 5 ms left the minute's p99 at 59 and 60 ms, for 58, and raised that of the first 5 s from 150 ms to 490. It is not in the history.
At half the peak, p99 also stayed high while a machine in front hung. The three mailbox servers took a core each beforehand, so the other two probably lacked cores. That was not traced.

Followers stayed on a slow gateway, because only calls chose among them. A stream now leaves one that has been avoided for 4 s. It does not come back, so a shorter time would let one hiccup empty a gateway.

## Left open

- **O7 and O10** are about one node a worker on too few cores. Their tests still fail: the time goes to starting processes, and to stale mail.
- **G10 and the flood** are bound by [what a refusal costs](recovery-under-load.md#what-it-costs), which nothing here changed.
- **M7** has nothing to do with load.
