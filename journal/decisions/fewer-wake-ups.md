# Fewer wake-ups on quiet machines

**The problem.** At 2,000 writes a second we took 1.45, 1.36 and 1.51 times the cores of `52f117e` on 10, 40 and 160 machines. The goals are 1.4, 1.15 and 1.15.
But write p99 was 20 ms, where 26 is allowed. [An earlier try](quiet-crews.md) had refused every trade of wait for cores. This one takes the cheap ones.

160 machines went from 17 or 18 cores to 13.2. **Like for like, [the goal is met on ten machines, and missed on 40 and 160](../measurements/figures-up-to-0.3.0.md#more-machines).**

## Why 160 machines cost more than 40

Each row is one run on 32 cores. The second had 2 of them stolen.

| | gateways | mailbox servers | shards | `up` | workers | wake-ups a second: `up`, workers |
|---|--:|--:|--:|--:|--:|--:|
| 40, `f959a0f3` | 1.6 | 2.5 | 1.8 | 0.6 | 4.7 | 11,000, 65,000 |
| 160 | 2.2 | 4.2 | 4.3 | 2.4 | 4.9 | 40,000, 67,000 |
| 40, `52f117e` | 1.1 | 1.6 | 1.4 | 0.1 | 3.2 | 2,600, 52,000 |
| 160 | 1.9 | 3.0 | 2.9 | 0.5 | 3.5 | 9,900, 52,000 |

The workers are the same. But 32 shards each take their turns and their looks, where 8 did, for the same calls. And by their timers, sixteen gateways ping sixteen servers 10,000 times a second, beside 44,000 letters.

## What each change gained

Runs differ by more than most changes gain. So `84a2ccdb` has switches that change every 3 s, within one run. These rows put such switches on the finished code, on 160 machines with no cores stolen.
Each takes one change out, and is the median of one to three turns. Workers are left out, since the meter lost those that were replaced.

| | cores | packets a second | write p50, p99 | read p99 |
|---|--:|--:|--:|--:|
| everything | 8.3, 8.4 | 171,000 | 12.6, 21.1 | 24.3, 25.2 |
| without looks that are spaced by the store's time | 9.1 | 185,000 | 12.1, 21.2 | 24.6 |
| without a quiet shard's turns of 1 ms, for 0.5 | 9.5 | 173,000 | 12.3, 21.9 | 24.5 |
| without the lulls in pings | 8.9 | 194,000 | 12.4, 20.2 | 23.8 |
| with four followers asked for a read's proof, for three | 9.0 | 200,000 | 12.5, 20.9 | 21.1 |
| with two threads in each gateway and mailbox server | 10.2 | 170,000 | 13.0, 21.3 | 25.1 |
| without any of the five | 13.6 | 219,000 | 12.1, 21.6 | 22.0 |

On 40 machines the threads gained 1.8 cores, the pings nothing, and each of the rest 0.1 to 0.3.

**The threads are no gain with default settings.** Both servers have long chosen one thread, unless `GOMAXPROCS` was set. The benchmark sets it, to stand for small machines, and it is now only the most that they take, but during a collection.
`52f117e` has the same flaw. So we also built it with those two tests of the variable taken out, and judge the goal by that.

**Looks and turns** are spaced only under 8,000 writes and reads a second on a shard, so not at the peak. We did not run the peak with and without them.
On ten machines, where a look asks nine, write p50 is now 14.9 ms, for 12.8 at `52f117e`. We did not take that apart.

**Pings** had [lost before](what-else-grows.md#gateways-times-mailbox-servers-measured-and-left), since a tenth as many missed a server that loses packets. Now one slow ping restores the full rate.
In a model of sixteen quiet gateways, all leave a stuttering or lagging server within 5 s. As few as six leave a lossy one, so the rest depend on their complaints.

**Three followers** are asked only while all five nodes are well and on five machines. The one that was heard longest ago is left out, so one that stops costs nothing. If two stop together, the next read takes 170 ms in the simulator.

## What lost

| on top of everything | cores saved, but for the workers' | write p50, p99 |
|---|--:|--:|
| no cues | 0 | 12.9, 21.8 |
| a quiet worker's turns are 1 ms apart | 0, and about 0.2 of the workers' | 14.9, 23.4 |
| a quiet mailbox server's rounds are 0.5 ms apart | 0.1 | 14.2, 23.4 |

We had expected a whole core from the workers' turns. On a busy host, two followers for a proof raised read p99 to 32 ms.

## Idle

The 5.9 cores of 1,000 idle machines at `95f4cd61` were measured beside another job. `f959a0f3` took 4.65 alone, for 4.2 at `6cb03e96`. We suppose that the rest is the eight keepers, a fifth of whose time went in sending pings.
About half of an idle shard's time was Go's monitor, which preempted the sleeping loop every 10 ms. A loop with nothing due for 20 ms now waits in the runtime's poller.

On another VM, the shards then took 0.33 cores for 0.60, and the mailbox servers 0.14 for 0.30. The `up`s still take 3, mostly for the HTTP calls that spread the counts.

## Dead launchers had no workers

Of 938 launchers' machines about 50 have a worker, and the benchmark killed the last ten. It now kills the busiest. Write p99 is then 0.6 to 1.1 s in the first 5 s, where we had reported 35 ms.

## A test that failed

`chaos.TestPromisesHoldOnManyMachines` failed once, while another job had all the cores and its generator was 2.7 s late. The text of its violations was lost.
Beside 300 busy loops it failed again, with late recoveries only. It passed the three other runs.
