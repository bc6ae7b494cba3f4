# The main job, and why the design is what it is

**The job** is booking a seat at Ferrybook's peak, 40,000 writes a second over 2,000 five-node routes,
while the workers underneath are recycled and killed.

**The number that matters** is the wait of the slowest 1% of writes. **The target** is 50 ms, although
one store call takes 80 ms at p99. Then come the recovery from losing 30% of the workers (2 s), and the
cores and store calls that a booking costs. Above all of them, no seat is ever sold twice.

## The baseline

The first complete version is tagged `baseline`: commit `c29780829501`. On a 32-core AMD EPYC VM:

| `mayfly bench --lifetime 2m`, for 15 s | writes/s | write p50 | write p99 | cores |
|---|---|---|---|---|
| `--routes 200 --rate 4000`, two runs on a quiet host | 4,000 | 16.4, 16.5 ms | 31.9, 31.9 ms | 22.7, 22.8 |
| the same, once on a busy host | 4,000 | 37 ms | 158 ms | 20.2 |
| `--routes 2000 --rate 40000 --nodes-per-worker 400 --shards 5 --gateways 3`, three runs on a busy host | 15,000 to 19,500 | 12 to 18 s | 15 to 25 s | 18 to 22 |

It already had the design below. What came after it is mostly about CPU time and disk bandwidth:
[wake-ups.md](wake-ups.md), [gateway.md](gateway.md), [store.md](store.md). Present figures are in
[runs-on-one-machine.md](../measurements/runs-on-one-machine.md).

## The decisions that shaped everything else

These were made by argument, before there was anything to measure, unless a file is named.

**A write waits for one store round, and for the third fastest of five.** Nothing can make one call's
p99 shorter than 80 ms, but the third of five has a p99 of 31. So all five nodes write at once, the
leader answers at the commit index without waiting for its own copy, and no call waits for an earlier
one ([write-path.md](write-path.md)).

**The store knows fences, not Raft.** Claim, write, read: three calls on one partition. That is what
PostgreSQL and DynamoDB can offer too ([store.md](store.md), [dynamodb.md](dynamodb.md)).

**etcd's Raft, wrapped, and not our own.** The library needs seven workarounds here: it sends vote
requests before the vote is stored, proves reads with heartbeats that zombies answer, draws its own
election timeouts, announces every commit, mails snapshots, waits for the leader's own disk before
applying, and trusts a heartbeat's commit index. A Raft of our own would have needed none. But log
matching and flow control are where home-made Rafts go wrong, and the wrapper
([replica](../../internal/node/replica)) is about 550 lines. At the peak the library is about a ninth of the
workers' CPU time, so a rewrite would buy under one core of fifteen. It was not built. The last of the
seven we did not foresee; the simulator found it ([bugs.md](bugs.md)).

**Followers hold a log and nothing else.** Only the leader applies, and nobody loads a snapshot, so a
replacement votes after two store calls whatever the route's size ([snapshot.md](snapshot.md)).

**Elections follow evidence.** Heartbeats fast enough for a 300 ms failover would cost more than the
bookings do. So followers act on a keeper's word or a gateway's nudge, and slow heartbeats are the
backstop ([failover.md](failover.md)).

**Mail goes to a slot, not to a node.** The same five workers share a run of routes, and the mailbox
belongs to the job. Sharing workers then needs no routing table: all that one turn sends to a peer is
one letter. With one node a worker a slot is a node, so both modes are the same code.

**The list of routes is a route.** Two different placements for one name would be two groups selling
the same seats, so creating a route needs consensus, and the list must outlive two lost shards. We had
exactly such a thing already ([catalog.md](catalog.md)).

**Every core is callbacks on one loop.** Goroutines would read more easily in places. But the simulator
must replay the real code from a seed, and a worker with one thread turned out to be the cheapest too.

**Varints by hand, not Protocol Buffers.** Three kinds of message and a few stored formats are on a
booking's path. Each is a dozen lines over [`codec`](../../internal/base/codec), decodes without copying, needs
no generator in the build, and is fuzzed. Everything off that path is JSON.
