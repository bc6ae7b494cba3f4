# What broke at each size

The results are in [runs-on-many-machines.md](../measurements/runs-on-many-machines.md). All machines were AMD EPYC VMs with 2 or 4 cores, but for some that made the load.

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

## Packet loss

One machine of five that lost 5% of its packets took write p99 from 43 ms to 137 with shared workers. No worker was found slow, in that run or with one node a worker.
A loss delays one round trip in twenty, so a mean of sixteen hardly moves. What it costs is Linux's least retransmission timeout of 200 ms, since most of our packets have none behind them.

| option | |
|---|---|
| judge a worker by its tail | Not built. A quiet route gives too few round trips in 5 s. |
| add up a host's losses in the keeper | Not built. It needs a new report and a new rule, and gives up a machine that mostly works. |
| resend after 10 ms (`sysctl net.ipv4.tcp_rto_min_us`) | Shared workers: p99 45.8 ms and p99.9 57. Linux then delays an acknowledgment for only 8 ms, which is less than a store call. |
| **resend after 20 ms** (`854ed27`) | Shared workers: 50.7 and 70, from 137 and 279. One node a worker: 45.8 and 75, from 54.5 and 230. |

Earlier acknowledgments are more packets. On eight machines the cores in our processes rose by 6 to 8%, in runs that also differ by other changes to the mail. On 120, a shard's machine sent
66,000 segments a second, against 62,000. We chose 20 ms for fear of that cost, and did not measure 10 with one node a worker, where 20 still misses the goal.

## 120 machines in three zones

**Slowness bred mail, and mail is what these machines are short of.** To see what set the tail, we subscribed to everything on one mailbox server, and counted the messages by kind.
The simulator showed none of this: its network has no limit, and it has two gateways.

| what we saw | cause | fix |
|---|---|---|
| At 12,000 writes/s, with a zone cut off and brought back, a write cost 65 letters, against about 15. Throughput halved after the healing, until the load stopped. | Each call that took 100 ms had its gateway ask five nodes who leads, and they probed the leader: up to 18 letters, for each of 24,000 pairs of a gateway and a route. | Searches take turns, at 1,000 a second for each gateway (`c8049bb`). That gave 38 letters, and recovery in 10 s (`12k-before`, `12k-paced`). |
| At the peak, searches were still up to a third of the mail. | The usual answer took 50 to 100 ms. | A call is late at three times the usual wait, from 100 to 400 ms (`fe01271`). Outside a burst, searches fell to about 1%. |
| Surveys were up to two fifths of the mail. | Every crew finds its lag long at once. And a pulse that arrived after its survey had ended started the next: with slow mail, a test's crew held 64 in a minute. | A worker rests for 2.2 s after one (`1390dd1`). They still reach a third of the mail for a moment, when a zone is cut off. |
| p99 stayed near 240 ms, which is four times 60. The gateways had left the late mailbox server, and workers still sent it 12,000 letters a second. | A worker heeds any gateway's complaint, and among twelve somebody complains of nearly every server. With all three blamed, it went back to the first. | It takes the least blamed (`cd36950`). That server then had under 40 letters a second. |

The last three were measured only together: p99 went from about 240 ms to 124. We stopped a first try at the long run after 20 s, to make the first fix.

**Wrong guesses.** We blamed the slow healing on the test network, but pings showed every link back within a second. We blamed followers for the load, but without them p99 was no better.

**Left as it is:**

- **A lost zone stops some routes for over 6 s,** with shared workers too, and for 5.0 s at 12,000 writes/s. Throughput is back after 3 to 4 s. We did not trace the slowest routes.
- **A zone's return brings a flood of appends** and their answers, several times the usual mail for a few seconds, as a third of the nodes catch up at once. Nothing paces them.
- The keeper that was cut off then logged over a thousand dead links in two seconds, which count against their hosts. The reports were probably stale.
- **A gateway sheds load when everything is slow.**
- A mailbox server that stumbled in one burst lost 97% of its mail, and had only a third of it back 40 s later.
- A read on a quiet route costs five store calls, which makes reads nearly half of all calls.

## Growth: the wait rises with the cluster

At the same load a machine, 24,000 writes/s for each 15, with 100 nodes a worker:

| machines | p50, ms | p99 | letters a write | own cores for each 15 | workers' machines' CPU |
|--:|--:|--:|--:|--:|--:|
| 15 | 29.6 | 45.3 | 3.7 | 8.5 | 44-53% |
| 30 | 33.0 | 50.7 | 4.4 | 9.3 | 52-62% |
| 60 | 37.1 | 58.9 | 4.9 | 9.5 | 43-76% |

Mayfly's own work grows little. Two things do. Every gateway talks to every crew, so a larger cluster puts fewer calls in a letter and
sends more packets, which are dear here. And keepers place workers by count, not by load, so the busiest machine gets busier. That these cause the
wait is a guess: there was no profile, and [a later one](#120-machines-in-three-zones), with one node a worker, found other causes. The things to try are to send each route's calls through a few gateways, and to place by load.

The 15-machine ladder should have gone on until it failed, so the ratio of 2.3 is only an upper bound.

## The simulator, on the idle machines

`soak -for` on each of over 150, and `soak -merge`:

| commit | fresh seeds | failed |
|---|--:|---|
| `1206f33` | 2,137,924 | 22, each by missing the 5 s; none of safety |
| `b49f332`, with the fixes for those ([bugs.md](bugs.md)) | 1,416,761 | none |
