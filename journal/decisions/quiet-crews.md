# What quiet crews cost

**The problem.** At 2,000 writes a second on 10 to 160 machines, we took 1.42 to 1.51 times the cores of `52f117e`. The goals are 1.4 and 1.15.

**They are still missed.** One waste was found and removed, and [cues](round-trips.md) spent about as much. Every other saving lengthened some wait, so none was kept. [Some were taken later](fewer-wake-ups.md).

All runs here are small, on four shared cores that have no counter of instructions, with 20 nodes a worker. Five runs of one build took 2.06 to 2.47 cores. So we counted packets, and ran close rivals at the same time on the same cores.
**The full sizes, and 1,000 machines, were not run again.**

## Where the cores go

Each pair is one run of 12 s, side by side, with one crew and 200 writes a second. Fixed costs weigh more here than at the full size.

| | gateways | keepers | mailbox servers | shards | `up` | workers | all |
|---|--:|--:|--:|--:|--:|--:|--:|
| 10 machines, `122d8a9c` | 0.17 | 0.10 | 0.29 | 0.46 | 0.30 | 0.42 | 1.76 |
| `52f117e` | 0.16 | 0.03 | 0.18 | 0.29 | 0.04 | 0.34 | 1.05 |
| 40 machines, `122d8a9c` | 0.19 | 0.11 | 0.31 | 0.44 | 0.38 | 0.41 | 1.88 |
| `52f117e` | 0.19 | 0.03 | 0.21 | 0.31 | 0.11 | 0.35 | 1.22 |

Write p99 was 27 ms for 26 on ten. On forty, where the cores were nearly full, it was 68 for 27.

In a profile, system calls are 35% of a worker, and 41 to 47% of a shard, an `up` and a mailbox server. Most are sends, so the cost follows the packets.
Of about 100 for a write and a read, 42 carry letters, 25 are the shards' looks, and 18 are store calls. Looks are a quarter of a shard's time.

## A clock that woke a thread

Go's monitor thread was 7% of a worker, though its sockets avoid the calls that wake that. A leader reads its launcher's word at each stamp, commit and read, and that read a clock by an ordinary system call.
The call is now raw. On 40 machines at 400 writes a second, the workers took 0.62 and 0.60 cores, for 0.69 twice.

With cues too, a whole cluster of 25 took 1.55 and 1.51 cores, beside 1.59 and 1.51 at `71ba4439`. It sent 22.7 letters for a write and a read, for 20.9.

## Ways to send less

`f9f42ebb` has these as switches. Each row is one run of 8 s, on 25 machines at 400 writes a second.

| | letters | packets a second | write p50, p99 | read p99 |
|---|--:|--:|---|--:|
| none, in five runs | 21.2 to 21.9 | 37,200 to 39,200 | 10.9 to 11.8, 19.2 to 22.3 | 20.0 to 23.4 |
| a crew's leaders are gathered on one worker | 20.7 | 37,000 | 11.2, 22.0 | 22.4 |
| a read's proof waits up to 4 ms for another frame | 19.9 | 35,100 | 11.1, 20.9 | 29.7 |
| both | 17.8 | 33,400 | 11.2, 20.4 | 27.5 |
| two peers prove a read, and the stored terms if they are late | 19.1 | 35,100 | 11.3, 20.2 | 30.6 |
| two followers' answers wait up to 5 ms for another frame | 20.9 | 37,500 | 12.7, 21.5 | 22.9 |
| looks are 10 ms apart, for 4.75 | 22.1 | 34,700 | 13.2, 21.5 | 23.8 |
| a shard's turns are 1 ms apart, for 0.5 | 22.1 | 36,600 | 13.2, 23.4 | 24.7 |
| `52f117e` | 11.6 | 23,400 | 11.0, 22.1 | 35.8 |

We had expected most from gathering. But even then a call comes only every 2.5 ms, so nothing shares a frame unless it waits. It would also make one worker's death an election in every route.
The two peers were fixed, and not the quickest. The delay is drawn anew for each store call, so no peer is the quickest for long, and a follower cannot know that nobody waits for its answer.

**Looks paced by the store** (`fa28518c`) came nearest. A quiet shard spaced its looks by its store's median time, since a call waits that long anyway.
In six pairs of runs, side by side for 25 to 30 s, that saved 3 to 5% of the cores. But write p50 rose by 0.6 to 1.1 ms, and read p99 by 0.5 to 2.0. Write p99 moved by −1.3 to 3.7, and 0.7 on average.
A call that is repeated for being slow needs a look of its own, which we suppose is why the tail felt it. We took it out. It might pay on a host that is full, as with 1,000 machines.

## From `2e3aafa7` to `05f7662b`

160 machines had gone from 17.5 cores to 19.6, on another VM, where `52f117e` took 0.2 more too. Side by side on 25 machines, the two builds took 1.41 and 1.61 cores, and then 1.41 and 1.64.

The cost is fixed: at five writes a second, `2e3aafa7` took 0.36 and `122d8a9c` 0.61. There are now eight keepers, where there were three. They took 0.11 cores, for 0.03, and the mailbox servers, shards and `up`s each took 0.05 more.
Each keeper hears all the others five times a second, pings every mailbox server, and reads the catalog. Each such read is proved on five shards, which then look. We suppose that those are the servers' share, and did not take them apart.
