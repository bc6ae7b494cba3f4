# What broke at each size

The results are in [docs/scale.md](../docs/scale.md). All machines were AMD EPYC VMs with 2 or 4 cores.

## 18 machines, 1,000 workers

The whole list of faults was rehearsed here first, at 3,000 writes/s. No answer was wrong, and two things broke.

**A keeper on the small side of a partition started the fleet again.** A keeper judges only while it hears its own mail. Cut off
together with one mailbox server, it did hear it, took every worker for dead, and had one launcher in reach. In 15 s the cluster
started 3,400 workers for 1,000 slots, and p99 was 2.8 s in the 5 s of the healing. One machine cannot show this, and
`deploy/cluster.toml` puts keepers and mailboxes together.

| option | |
|---|---|
| demand its own letters on most lanes | one server of three carries two thirds of the lanes, as primary or secondary |
| a quorum of keepers | two keepers have none |
| stand back when most launchers are silent | if they really are dead, nobody replaces their workers |
| stand back when most shards are silent | slows every return from a store outage |
| **stand back when both are** (`40ac927`) | the same partition then cost 180 starts |

Only the last was built. It first stayed away for 3 s after the healing, which the simulator showed to be too much of the 5 s (`6404a15`).

**The generator kept calling a destroyed gateway.** A killed process refuses connections, but a destroyed machine says nothing. Calls
queued behind its dials, and 391 were never answered. Like a load balancer, the generator now leaves a gateway out until its port answers
(`24b4996`). The rules for waits and unanswered calls did not change.

**The network costs more than Mayfly does.** At 4,000 writes/s its processes took 6.6 cores and the machines 22, and a mailbox machine
spent a quarter of its busy time in the mailbox server. The large cluster was sized from the machines' figure.

**Large crews were a wrong guess.** They send the fewest letters, but five workers have only five cores, and the load was far from even among them.
15 machines, 1,000 routes, 20,000 writes/s, at `24b4996`, as one of two generators saw it:

| nodes a worker | p50, ms | p99 | p99.9 |
|--:|--:|--:|--:|
| 100 | 29.6 | 46.8 | 56 |
| 334 | 29.4 | 50.4 | 228 |
| 1,000 | 47.6 | 416 | 506 |

## 156 machines, 10,000 workers

The 20-minute run needed no further change. What was left:

- **A worker that cannot reach its shard was left alone,** since the keeper took the shard to be down. One machine came up with a dead link to
  one shard, and three new routes, which need all five nodes, did not start. That machine and another with dead links were dropped before the run.
  The keeper [now moves](lasting-faults.md) a worker whose shard answers the keeper.
- **A route has only two mailbox servers.** With 3 of 27 cut off, about 1 route in 120 has neither, however healthy its nodes.
- **A gateway that vanishes costs its calls the client's whole timeout,** 12 s in `bench`. A client that pinged would know sooner, and [now does](slow-gateway.md).
- **The count of rejected writes falls when a shard's machine restarts,** as totals run from the start of each `up`.

## Growth: the wait rises with the cluster

At the same load a machine, 24,000 writes/s for each 15, with 100 nodes a worker:

| machines | p50, ms | p99 | letters a write | own cores for each 15 | workers' machines' CPU |
|--:|--:|--:|--:|--:|--:|
| 15 | 29.6 | 45.3 | 3.7 | 8.5 | 44-53% |
| 30 | 33.0 | 50.7 | 4.4 | 9.3 | 52-62% |
| 60 | 37.1 | 58.9 | 4.9 | 9.5 | 43-76% |

Mayfly's own work grows little. Two things do. Every gateway talks to every crew, so a larger cluster puts fewer calls in a letter and
sends more packets, which are dear here. And keepers place workers by count, not by load, so the busiest machine gets busier. That these cause the
wait is a guess: there was no profile. The things to try are to send each route's calls through a few gateways, and to place by load.

The 15-machine ladder should have gone on until it failed, so the ratio of 2.3 is only an upper bound.

## The simulator, on the idle machines

`soak -for` on each of over 150, and `soak -merge`:

| commit | fresh seeds | failed |
|---|--:|---|
| `1206f33` | 2,137,924 | 22, each by missing the 5 s; none of safety |
| `b49f332`, with the fixes for those ([bugs.md](bugs.md)) | 1,416,761 | none |
