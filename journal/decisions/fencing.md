# Fencing, and why five nodes

**Problem.** A function platform may freeze a worker, report it dead, or start it twice, and we cannot kill what it has lost track of. So the old worker of a node
can wake at any instruction, with the node's term and vote in memory. If it and its successor both act, the node has two votes, and a seat can be sold twice.

## Who may write a record

These were weighed by argument, and only the last was built.

| option | why not |
|---|---|
| Start a successor only when the old worker is known to be dead. | Silence proves nothing, and the one sure bound is the worker's lifetime: ten minutes. |
| A lease. The worker looks at its clock before each write. | It can be frozen between the look and the write, and a write can be held up on its way. No margin covers that, and each failover waits the margin out. |
| A lease that the store enforces. | That is safe, because it is a fence with a timer added. The timer costs renewals from 10,000 nodes, and makes a successor wait. |
| A fence under a key of its own, read before each write. | The same gap as the lease, and a second call. |
| A new Raft identity for each worker. | A change of membership for every replacement, 17 a second at Ferrybook's size. It needs a majority, which is just what a storm takes away. |
| **A counter in each partition, which the store checks in the same step as the write.** | Chosen. It reads no clock, and costs no call beyond the claim. |

The whole rule is [two functions](../../store/rules.go). Timers still decide *when* to replace a worker, and a wrong one costs a launch or an election. Four details carry the argument.

- **Claim, and only then read.** A write of the old worker has landed before the claim, and is read, or it is refused.
- **A bid names its number and has a random token.** So a late or doubled launch loses to a healthy worker, and a bidder whose answer was lost can ask again.
- **The counter is never deleted,** not even with its route. A zombie would find the place free.
- **A claim holds under one boot of its shard.** A disk that has gone back hands out the same numbers again: see [rejoin.md](rejoin.md).

## What a fence does not stop

It stops writes, and a zombie can still talk. Raft does two things on talk alone, and both went wrong when tried on etcd's library before Mayfly was written.

*It asks for votes before its own is stored.* A candidate whose write never lands can win a term, and its successor can win the same term again. So
[nothing is sent at a term until that term is stored](../../internal/node/replica/route.go).

*It confirms a read with heartbeats.* A zombie answers those without touching the store, so a deposed leader finds a majority of names, and misses a sale. Ignoring old
incarnations does not help, because that leader has never heard of the new one. A leader's lease would have the gap in the table above. So a read
[waits for a later commit, or for a majority of stored terms](../../internal/node/readindex.go). That is what having no lease costs: a store round trip for each read, which many reads share.

## Five nodes, or one fenced writer

A fence alone makes one writer safe, with no Raft at all. We kept that rival one flag away, as `--replicas 1`. These figures are from
[the comparison with other systems](../measurements/runs-on-one-machine.md#against-other-systems), which has the commands: 2,000 routes on shared workers, writes only, runs of 10 s on a quiet host,
three at the lower rate and one at the higher. Runs so short show the direction, and little more.

| | five nodes | one |
|---|---|---|
| write p50 at 4,000/s, ms | 20.1 to 20.4 | 17.2 to 17.4 |
| p99 | 34.8 to 42.2 | 45.3 to 46.1 |
| p99 at 40,000/s | 45.8 | 51.5 |
| cores at 40,000/s | 13.3 | 5.2 |
| store writes a booking at 40,000/s | 3.3 | 0.66 |

One writer is much cheaper, and nearly as fast, because it repeats a slow call. The injected delay flatters it there: each call draws afresh, so a second try is as good as a second shard.
In a queueing model that we made beforehand, slow calls that came in spells took one writer's p99 from 32 to 54 ms, and five nodes' from 26 to 30. That model is not in the repository, and we have not measured this case.

Five won on what happens when something breaks.

| | five nodes | one |
|---|---|---|
| a worker dies or freezes | a follower that is already running [takes over](failover.md) | the route waits for the keeper to notice, and for a cold start |
| a shard is slow or down | the quorum outruns it | the route is slow or down |
| a disk is lost | two may be | the route's bookings are gone |
| a disk comes back a little older | the record is refilled | sales may be undone in silence |

Over a store that replicates by itself and never goes back, the last two rows fall away, and one writer is a fair choice if the pauses can be borne.
