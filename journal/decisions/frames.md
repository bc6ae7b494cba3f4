# Frames: the worker as the unit of replication

One 32-core machine did not carry 40,000 writes a second: most runs fell behind for good. A booking cost 552 µs of processor time, where the work that cannot be avoided is about 125.
The median route has nine writes a second, so batching within a group gains nothing. Only batching across groups can.

A profile of one crew's workers, 667 routes on five of them, showed where the time went:

| | share |
|---|---|
| taking a peer's message through etcd's Raft, and proposing | 23% |
| making a log's value, batching it, and handling its confirmation | 15% |
| collecting garbage | 9% |
| reading terms to prove reads | 8% |
| decoding mail | 3% |

## What is stored

| option | cost of a booking | what else must change |
|---|---|---|
| A turn is one chunk, in a partition of the worker's slot. Records catch up later. A prototype is in `b224787b`. | about 13 µs | Rejoins, memos, backups, accepted losses, deletions and moves must all read chunks. Chunks must be trimmed. A slot's claim must be ordered with its nodes'. |
| **A turn is one call, with a part for each node. Each part is an ordinary write of that node's record.** | about 35 µs | Nothing. No stored byte changes. |

Both costs are estimates from the profile, and the two were not run side by side. The difference is about 0.9 cores at the peak.
The prototype was unsafe in several ways, each a reader that did not see chunks, and every later reader of records could have been another. We paid the core.
On different runs the prototype had 369 µs a booking, and what was built has 370 to 390. So the store's item was not where most of its gain lay.

PostgreSQL and DynamoDB get a frame's parts as the writes that they always got.

## The parts

**One owner of a write.** A log's writer repeated it, the batcher sent riders, and the disk store looked for copies by comparing bytes.
Now [a queue](../../internal/node/record/queue.go) for each shard alone decides when a write is sent, and sent again. It takes a log's write only as the call leaves, so a log that changes twice in a turn writes once.
The shard knows a copy [by its frame's number](../../internal/shard/frames.go), and does not decode it.

**Going round etcd's Raft.** Three steps make up nearly all the traffic: send the next entry, append it, count its acknowledgment. They were done outside the library, which was told in bulk before it was asked anything else. [That has since been deleted](no-fast-path.md).
The prototype wrote the library's private fields. Its API does as well: the library is now 3.5% of a worker's profile. A Raft of our own could save only that.
A test runs the same random histories through both ways, and compares what they send and store.

**Proofs in frames.** A leader proved a read by reading three records' terms. On shared workers it now [asks each node](../../internal/node/proof.go), which answers once a later write of its worker has tested its claim.
We wanted one acknowledgment to vouch for a whole worker. It cannot, since a successor may have claimed some of its nodes and not others. So each node's claim is tested, as a part that stores nothing.
A worker with one node has no frames to ride in, and still reads the terms.

**One clock a worker.** A worker asks the time once for all its leaders, while a read's proof is under way.

**Spread ticks.** A worker's nodes tick a few at a time. In the prototype that took p99.9 from between 48 and 81 ms to 39 and 46.

These landed together, in `9323c47f`, and were not timed apart. The counts show which did what:

| for each booking | before | after | why |
|---|---|---|---|
| parts written to the store | 7.9 | 4.4 | a copy is not carried out |
| parts read | 4.4 | 0.04 | proofs |
| bytes on disk | 3,440 | 3,150 to 3,250 | |
| bytes sent to the store | 4,900 | 8,900 | a frame rides three times |
| messages between nodes | 9.6 | 16.5 | proofs |
| allocations, in `BenchmarkCrew` | 505 | 166 | going round the library, and decoding in place |
| bytes allocated, likewise | 41,800 | 22,300 | |

## Which tricks stay

These are from the crew of `internal/worker`'s tests, in simulated time, with the store's usual delay.

| rides | least time between a log's writes | write p50, p99 (ms) | bytes sent | bytes stored |
|---|---|---|---|---|
| 0 | 4 ms | 16, 28 | 2,799 | 1,997 |
| 1 | 4 ms | 13, 21 | 3,952 | 1,744 |
| 3 | 4 ms | 12, 18 | 6,816 | 1,643 |
| 6 | 4 ms | 12, 18 | 9,004 | |
| 3, with calls 1.25 ms apart | 4 ms | 13, 20 | | |
| 3 | 2 ms | 11, 16 | 8,719 | 2,148 |
| **3** | **none** | **11, 15** | 9,293 | 2,289 |
| 6 | none | 11, 14 | 12,378 | |

Part of that gain rests on calls being slow independently. Outside stores bill for calls, so they get no rides, and keep the 4 ms and the 1.25 ms. Spacing halves the calls, from 0.39 a booking to 0.2.

We expected rides to make `Hurry` needless. It repeats a frame sooner when a group has no node to spare. Without it, p99 beside a stuttering shard rose from 29 to 38 ms, and with it from 31 to 34. It stays, as one flag of the queue.

## Naps

One crew on eight cores, with a follower of each route and as many reads as writes. Each row is one run of about 10 s, on a host that others were using.

| writes a second | nap | other settings | write p50, p99 (ms) | cores |
|---|---|---|---|---|
| 13,333 | 1.4 ms | logs 4 ms apart | 20.6, 40 | 5.0 |
| 13,333 | 1.4 ms | | 19.8, 35 | 5.0 |
| 13,333 | 1 ms | logs 2 ms apart | 22.3, 98 (invalid) | |
| 13,333 | 0.7 ms | logs 2 ms apart | 17.3, 34 | 5.2 |
| 13,333 | 0.75 ms | calls 1.25 ms apart, two gateways | 18.9, 45; and 36.6, 647 | 5.0 |
| 10,000 | 0.75 ms | calls 1.25 ms apart | 20.4, 44 | about 5 |
| 10,000 | **0.75 ms** | | 15.9, 31; and 16.5, 30 | 5.0 to 5.1 |
| 10,000, for 48 s under `perf` | 0.75 ms | 100 kB of past a route | 17.3, 120 | 5.0 |
| 10,000, for 50 s | 0.75 ms | workers live 45 s | 20.4, 60 | 5.4 |

We guessed that a nap should grow with the load. It need not: a busy worker's turns grow by themselves. A worker naps 0.75 ms at any load.

## One node a worker

It runs the same code, with frames of one part. These are 20 routes in the simulator, which counts events but not their cost. Each cell has `cb00b65`, then frames.

| machines | writes a second | write p50 (ms) | write p99 (ms) | turns and events a write |
|---|---|---|---|---|
| one | 30 | 14.2, 14.2 | 27.3, 28.5 | 82, 83 |
| one | 400 | 13.7, 13.6 | 28.4, 28.0 | 54, 54 |
| several | 30 | 16.8, 16.8 | 36.5, 32.0 | 100, 99 |
| several | 400 | 16.9, 15.8 | 31.2, 30.5 | 72, 69 |

## Where the time still goes

At 10,000 writes a second, in ms:

| | p50 | p99 |
|---|---|---|
| a turn | 0.3 | 1.5 |
| a shard's own work on a call, with its sync | 1.1 | 4.1 |
| a frame, from its first copy to its answer | 8.8 | 21 |
| a commit | 11.4 | 20 |
| from the client to the leader and back | about 5 | |

A worker's profile is now flat, and much of it is cache misses, since each booking touches five cold nodes. Peers' messages take 19%, sending frames and ending them 21%, system calls 11%, the state machine 10%, allocation 9% and collection 3%.
A shard spends 19% in syncs and 12% in its index.

## What went wrong

- When a turn's mail to one peer took two letters, the second lacked its frame's sender. Seed 95 found it.
- When every shard stalled for a second, leaders handed over to peers that were no better off: 61 elections in one run. Now there are none.
- A test of a busy machine whose workers all pause for 5 s began to fail. It had passed by luck: before frames, 8 seeds of 30 were late. Two things wasted the cores.
  A candidate that got its votes at once read their records 24 times, where 10 do. And the keeper started each crew's two spare successors beside the three that its quorum needed, though their predecessors were about to wake.
  Over 24 seeds the last route was back in 5.4 s on average, and four were late. The first fix made that 5.1 s and one, and the second 4.1 s and none. Three still take nearly the 6 s at which the test fails.
- Quiet crews on many machines pay for proofs. Their frames are nearly empty, so a proof is letters of its own: 20.8 a write on 40 machines, against 11.4 at `52f117e`. Reading the terms there took p99 from 21 to 35 ms, so proofs stay.
- Seven runs of the whole peak said nothing, since the VM's host took 7.5 to 12 cores. All fell behind, and none gave a wrong answer.

## Checks

[The model](../../internal/verify/model/frames/model.go) has frames that land late or twice, zombies and rollbacks, in up to 280,565 states. Each of its seven rules is shown to be needed.
The simulator has [six stories](../../internal/verify/sim/frames_test.go), and seeds with 33 nodes a worker.
One seed in a soak of 5,539 was called not linearizable. The check was wrong: it ran a hold again under a leap of the clock that was logged after it. [A test](../../internal/verify/sim/linearizable_test.go) now holds it to the leaps that stood.
`mayfly chaos --routes 60 --rate 600` on shared workers kept all five promises and met its 21 goals, through 47 faults. It skipped 14 more.
