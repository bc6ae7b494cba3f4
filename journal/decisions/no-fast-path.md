# The fast path round Raft is deleted

**Problem.** While a group was in step, `node/replica` appended, counted acknowledgments and answered heartbeats by hand, and told etcd's Raft in bulk ([frames.md](frames.md)).
That second copy of Raft's rules [sold a seat twice](../bugs/rc1-an-early-append-outlived-its-term.md). Its test compared it with the library on 600,000 steps, but not through the caller that had the bug.

**Options.** Keep it with the one-line fix and a wider comparison, or delete it. Only a cluster that could not carry the peak without it would have been a reason to keep it.

**Numbers.** `scripts/peak.sh peak --duration 40s`, on a 32-core AMD EPYC VM that ran nothing else, in turn. Every run was valid, with every write answered and no answer wrong.
The second row also has the checksums on every link as they first landed, and the fixes of [XB1](../bugs/xb1-a-resumed-leader.md) and [XB2](../bugs/xb2-a-resumed-gateway.md). They were not timed apart.

| | write p99, ms | p50 | cores | of those, the workers' |
|---|---|---|---|---|
| `6a125c19` | 28.0, 27.6, 28.3 | 17.4, 17.2, 17.2 | 18.7, 18.4, 18.3 | 8.7, 8.5, 8.4 |
| without the fast path | 43.5, 39.2, 37.4 | 20.1, 18.9, 19.1 | 20.6, 20.3, 20.3 | 10.7, 10.5, 10.5 |

Shards, gateways and mailbox servers took no more than before, so the two cores are probably the library's.

**Decision.** The peak is carried, so it is deleted: 260 lines, seven guards, and the two tests of it alone.
It costs a tenth more cores and about 11 ms of p99, which now misses its goal of 35 ms.
