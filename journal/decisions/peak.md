# A heavy day's peak on one machine

**The goal is missed.** With a follower on every log, the peak and its generator need 25 of the machine's 32 cores between bursts, and no run of it has been valid.
The best ten-minute run had a write p99 of 1.3 s, against 50 ms. [runs-on-one-machine.md](../measurements/runs-on-one-machine.md) has the runs.

## The problem

At `bd4673a` the heavy day's peak gave a p99 of 224 ms at best, and seconds on a busy host. A shared worker made one store call for each
of its nodes, 4.5 writes a booking. One worker of each crew led nearly all its groups, on one core. And the disk wrote 10 KB a booking, at its limit.

On these 32-core AMD EPYC VMs queues form once about 25 cores are busy, and the generator takes 4.3. So the tail is mostly a matter of cores:
a burst at 1.3 times the rate has to fit too.

## The first round: shared calls

Unless it says otherwise, a figure here is one run of 50 s on a quiet host. Read those for direction only.

| change | commit | what it gave |
|---|---|---|
| one store call carries many nodes' writes, or reads | `c2bf712` | 4.5 store writes a booking became 0.21 calls (three long runs), with as many parts as before |
| a crew's leaders are spread over its workers | `906d445` | crews of 667 nodes fit a core each, where 500 did not. Not measured alone |
| with those two only | `906d445` | **still a collapse** on the disk, at 10,650 B a booking; with the data in memory, p99 161 to 1,458 ms on 22.6 to 24 cores |
| a read's proof fetches 35 bytes, not a whole value; fewer allocations | `905da6b` | `BenchmarkCrew`: 435 allocations a booking became 375 |
| [an engine of our own](engine.md), and [one copy of a booking](table-bytes.md) | `21e46e6` and others | 3,720 B of disk a booking; shards 5.4 cores, then 3.4 |
| [plain HTTP/1.1, shedding](overload.md) and [shared reads](shared-reads.md) | see those | gateways 5.0 cores, then 4.4 |
| the collector gets cores of its own while it runs | `9a77d80` | heavy, 400 nodes a worker: p99 101 became 61. Light, 667: 45.3 became 39.7 |

**Multi-calls** ([store/multi.go](../../store/multi.go), [batcher.go](../../internal/worker/batcher.go)). The other design was one log for each
worker, with one value for all its nodes. It would save the shard's work for each part too, but the fence, trimming and recovery would all have to span nodes, and
a node could no longer move alone. We did not build it. With a claim and a verdict for each part, a node cannot tell the batcher from a slightly
slower store, so no safety argument changed. There was one trap: a node repeats a slow write to get the faster of two delays, so a repeat must never share a call with its original.

**The collector** ([tune.go](../../internal/worker/process/tune.go)). A worker is cheapest on one core ([wake-ups.md](wake-ups.md)), but there the collector takes turns
with the loop for as long as it marks the heap of hundreds of nodes. The worker now starts each collection itself, and has four cores until it ends.

Crews of 667 nodes and of 400 both gave a p99 of 61 ms, and 667 won for its fewer processes and letters. At `1f4b04e`, three runs of three
minutes gave p50 30 and p99 55 to 56 ms on 18.1 to 18.6 cores. Nobody followed the logs yet.

## The second round: where a write's time goes

We traced writes through `64985a6`. Half the median was hops, each of which costs half a nap and then a turn. For 60% of the slowest
hundredth, the longest step was at the leader's worker or on the way in to it, and for only 21% was it the store's delay. The profile is flat:
of a booking's 460 µs, etcd's Raft and its adapter took 43, and about 10 cores are outside Raft altogether. So we gave up the goal of 14 cores.

Three prototypes ran against that commit, at the peak without followers, in turn and for 90 s each, on a quiet host but for the marked run:

| build | write p50 | write p99 | cores |
|---|---|---|---|
| `64985a6` | 34.0†, 31.2, 31.2 | 92.2†, 57.6, 63.7 | 19.5, 19.4, 19.4 |
| our own Raft, riders and new settings | 22.5, 22.4, 22.3 | 41.2, 38.7, 37.4 | 17.3, 17.2, 17.0 |
| **etcd's Raft**, riders and new settings | 25.5, 24.4, 24.8 | 68.1, 48.4, 54.3 | 19.7, 19.3, 19.5 |
| our own Raft and new settings | 26.0, 25.7, 25.2 | 45.6, 46.3, 43.3 | 18.1, 17.8, 17.3 |

**Our own Raft lost, though it is faster.** It saves 2.3 cores, all in the workers. That shows only on a machine that is full: at 30,000 writes a second
without bursts, p99 was 29 to 32 ms with either. It passed the simulator's tests and 75,312 fresh seeds, and never met `chaos`. But we would own Raft's rules, and our checks
still miss planted bugs, so a proven core is worth more. It is `journal/own-raft.patch` in `02bec64`, a patch against `64985a6`, which was not ported to today's tree.

We won nothing back inside the adapter. Its cost is the messages that the library allocates for each `Ready`, and the empty appends that
announce a commit. Dropping late acknowledgments might save 1 to 2% of a worker (a guess from the profile), for one more rule beside the library's.

**Riders** ([batcher.go](../../internal/worker/batcher.go)) took 3 ms off p50 and 6 off p99 in that table. A log's write that is still unanswered goes again in the worker's
next call, which draws its own delay. A rider never makes a call of its own, and stays behind if the call is full. It rests wholly on calls being slow
independently, and it raises the parts of a booking from 4.6 to 8, so it is off for PostgreSQL and DynamoDB. The prototype's shard knew a copy by a 64-bit hash. It then
compared the bytes with the partition's last four puts, until [frames](frames.md) took the place of both.

**Settings.** A crowded worker's period is 1.4 ms for 2, its reads of terms go every 8 ms for 4, and its entries wait at most 6 ms for 10. Lone nodes keep the longer
pace, since each of their entries is five calls. The peak gets eight gateways and a mailbox server for each crew, and a busy shard keeps up to 24 spare log files,
since removing one can hold up the disk. The prototype also rested between removals and between bulky writes, and we left both out.

**Leaders by load** ([load.go](../../internal/node/load.go)). A leader counts its requests and entries, and a handover goes to the worker with the least of those,
where it went to the one with the fewest groups. This was not measured alone.

**Shedding lost.** In `2d103e8` a worker with a third more load than another also passed leaders on between handovers. That took the busiest worker from 0.78 of a core
to 0.71. But it made 1.6 to 1.9 times the elections, took 0.5 GB more, and no run with it had the better tail. It might pay where machines have cores to spare and one worker has none.

## The trials

These are single runs of 90 s at the peak, on two VMs, of the code of `2d103e8` or a few commits before it, with one thing changed. **Every one is invalid**, since the generator was more
than 10 ms late, and none is repeated. So the choices that they led to rest on little. *Stolen* is the cores lost to the host.

| followers | shedding | other change | stolen | generator late, p99 | write p50 | write p99 | cores | GB at most | busiest worker, gateway |
|---|---|---|--:|--:|--:|--:|--:|--:|---|
| no | yes | the old pace | 0.5 | 561 | 30.6 | 1,057 | 19.8 | 7.5 | 0.70, 0.52 |
| no | no | the old pace | 0.2 | 13 | 27.8 | 81 | 19.7 | 6.6 | 0.78, 0.52 |
| no | yes | | 0.6 | 107 | 27.5 | 746 | 19.5 | 7.3 | 0.69, 0.51 |
| no | yes | the old pace and period | 0.8 | 639 | 32.8 | 1,237 | 19.3 | 7.4 | 0.69, 0.52 |
| no | yes | the old pace, no riders | 7.7 | 10,027 | 2,523 | unanswered | 16.2 | 7.5 | 0.66, 0.50 |
| no | yes | the old pace, profiled | 9.2 | 10,027 | 10,420 | unanswered | 15.7 | 7.5 | 0.60, 0.54 |
| yes | yes | 9 cores for the generator | 0.6 | 725 | 215 | 1,483 | 20.3 | 7.2 | 0.72, 0.78 |
| yes | no | likewise | 0 | 36 | 34.6 | 261 | 20.3 | 6.8 | 0.77, 0.87 |
| yes | yes | likewise, no riders | 0 | 40 | 38.9 | 226 | 20.7 | 7.3 | 0.71, 0.85 |
| yes | yes | likewise, the old period | 0 | 40 | 39.2 | 237 | 20.5 | 7.3 | 0.71, 0.89 |
| **yes** | **no** | **none: today's settings** | 0 | 15 | 29.2 | 81 | 20.5 | 6.5 | 0.80, 0.59 |
| yes | yes | profiled | 0 | 29 | 33.0 | 151 | 21.1 | 7.3 | 0.72, 0.92 |

In the last, the workers' 10.4 cores were: Raft 1.8, the state 1.8, the node 1.4, log values 1.2, the collector 1.0, mail 0.9, the store's client 0.6 and sockets 0.6.
The gateways took 4.9, the shards 3.7, the mailboxes 1.7 and the generator 4.4. In `BenchmarkCrew`, the copies that `rsm` makes for the state machine are
under a tenth of the bytes allocated, so they stay.

## Wrong guesses

- *The store calls were the bottleneck.* A twentieth of the calls changed little, since the bytes stayed and the disk was full of them. The gain came only with the engine and the smaller tables.
- *The gateway was done.* With half the calls on HTTP/1.1 it costs more than the store.
- *What counts is spare time on the busiest worker.* Shedding bought that, and the tail did not follow. With followers, 25 of the 32 cores are busy between bursts, and there the whole machine queues.
- *Ninety seconds tell.* The settings that gave a p99 of 81 ms in a trial gave 1,327 over ten minutes, also on a quiet host, though on another VM and some commits later.
- *The generator is late in bursts for want of threads.* With 9 in place of 7 it was later.

## What to try next

1. In five of the six trials with followers, one gateway took 0.8 to 0.9 of a core where the others took 0.6, and those had the worst tails. It had probably grown to two threads
   ([cores.go](../../internal/gateway/cores.go)), which a burst now sets off. We do not know whether that is a cause or an effect.
2. Run `64985a6` and today's code in turn, without followers, to see whether anything has regressed. The prototypes' gain has not been seen in the finished code.
3. Put the generator on another machine. It takes 4.6 of the 25 cores, and its lateness is in every wait.

## Old against new, without followers

51ff07e and 85114f4 ran the peak alternately with `--follow=false`, for 45 s each, on 32 cores of a shared AMD EPYC host. These runs are too short to decide on, and only one of each is valid.

| run | commit | write p99 | system's cores | cores stolen by the host | valid |
|---|---|---|---|---|---|
| 1 | old | 188 ms | 18.4 | 2.2 | no: the generator was 21 ms late |
| 2 | new | 66 ms | 19.9 | 0.1 | yes |
| 3 | old | 82 ms | 17.8 | 0.0 | yes |
| 4 | new | 71 ms | 19.4 | 0.1 | no: 10.4 ms late, against a limit of 10 |
| 5 | old | 905 ms | 17.9 | 2.0 | no: 157 ms late |
| 6 | new | collapsed | 14.6 | 9.0 | no: the generator dropped 22% of its calls |

On a quiet host the new code shows no worse a tail, and takes about two cores more. Both miss 50 ms. Every bad run had cores stolen, which does not prove that nothing else was wrong.
