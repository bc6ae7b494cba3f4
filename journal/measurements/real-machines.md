# Frames on real machines

One host cannot answer these questions. They were written down before the runs.

1. **Do frames survive real power cuts?** Five machines, each with its own kernel and disk, lose their unsynced writes under load: one, a majority, and all. Nothing that was acknowledged may be lost. With syncs turned off, the same test must fail.
2. **Does the peak hold on a real network?** Three zones 2 ms apart, default settings, followers, routes with a past, two lifetimes, and one machine in twenty slow. That takes 42 small machines, since the first runs showed that a tenth of the peak half fills the tunnels of five. The goal is a write p99 of 50 ms. After 30% of the workers are killed, every route must write in 2 s, and after a zone is cut off, in 5 s.
3. **Does it grow?** Forty machines should carry 3.4 times what ten do, at that p99.
4. Added after the long run: **does `4c88dfd4`, whose gateways keep a backlog, recover sooner?** And does it survive a power cut of all 42 machines, at the peak?

**Nothing was lost, and no answer was wrong. The goal of 50 ms is missed, and with it the one for growth.** [Later runs](real-machines-again.md#the-peak) stand beside the main figures of these.
Each is from one run. `mayfly bench report` shows the [results](results/real) again. The runs took 156 core-hours. A run marked † is invalid, since a generator was late.

## Power cuts

Five machines had every role, at `66192982`. A cut killed a machine's programs without closing their connections, and dropped what they had not synced.
It tore no block, and any sync saved all new names, so this does not test the syncs of folders.

A sixth machine made the load and kept the record. `mayfly bench` sent 4,000 writes a second to 200 routes for 400 s (`power`†).
A checker that shares no code with Mayfly used ten more routes on the same workers, two streams, and routes that came and went. They found all 1,700,943 and 130,161 writes in the logs.

| what lost its power | times | the second checker's routes had all written, s after the restart was ordered |
|---|--:|---|
| one machine, for 6 s | 4 | they went on, with gaps of 0.6 to 2.2 s |
| three, for 3 s | 3 | 3.2, 4.0, 4.1 |
| two, and then a third | 1 | **6.0** |
| all, for 3 s | 3 | **8.5**, 3.9, **5.5** |
| two, and then the rest | 1 | 4.0 |
| all, and again 4 s into the restart | 1 | 3.7 |

**The test can see a loss.** We ran the same programs under a seccomp filter that makes every sync do nothing, and cut all power once. `mayfly bench` reported 25,666 lost writes, and the other checker 2,481 answers that the log lacks.

That checker made three complaints about the real run:

- **Three restarts took over 5 s.** The 8.5 s is the test's: nobody asked that quiet route for a write, and the busy ones took 4.3 s. The other two are real, since busy routes took 5.7 and 5.2 s.
  `up` began 0.2 to 0.7 s into that time, and 50,000 calls were waiting. An idle restart, as processes on one core, takes 3 s: 1.4 for the servers, 0.6 for the catalog's workers, 0.4 to read it, and 0.6 for the routes' workers. Those steps are in series, and nothing was tried.
- 140 calls had no answer in 11 s. We traced 127. Each was HTTP/1.1 to a gateway that had lost its power, so nothing closed the connection.
- 184 times, an open watch was silent. The eight that we could trace were on such gateways too. The rest followed logs, and that part of the record was not kept.

After a restart, shards told the operator to open a UDP port. They had counted refused calls as calls that stood in for datagrams. That is fixed.

## The peak

Each zone had 14 machines: three with a gateway (one with a keeper too), two with a mailbox server, four with a shard and five with a launcher. That makes six crews. Six more machines made the load.

| result | commit | what ran | write p50, p99, p99.9 before any storm (ms) |
|---|---|---|---|
| `short` | `66192982` | 40 s, with no past and no slow machine | 37, 74, 99 |
| `long` | `66192982` | ten minutes with a slow shard and launcher | 40, 86, 166 |
| | | ten more with a slow gateway and mailbox server, and then the faults | 42, 81, 184 |
| `looping` | `4c88dfd4` | the latter two slow, no past, the faults, and a cut of all power | 65, 774, 1,344 |
| `later` | `0136e37c` | the latter two slow, no past, three storms and one zone | 45, 90, 127 |

### What is the network's doing

The machines' traffic goes through tunnels that run on their own cores. Those took 32 cores, and Mayfly 23. Any two machines were as far apart as two zones, and so were the clients.
Each machine timed 20 datagrams a second. Here the long run's twenty minutes are cut into stretches of 10 s, and sorted into quarters by the cores that the VMs' hosts took away:

| cores taken, of 192 | round trip, ms: mean, p50, p99 | the median second's write p50, p99 |
|---|---|---|
| 0.7 to 4.9 | 2.0, 1.7, 6.0 | 36, 55 |
| 4.9 to 7.5 | 2.3, 1.9, 8.2 | 40, 65 |
| 7.6 to 9.5 | 2.6, 2.0, 9.9 | 42, 71 |
| 9.6 to 20.4 | 3.2, 2.3, 14.0 | 46, 83 |

So **p50 is about 20 ms, as on one host, plus eight mean round trips.** The code has as many: one from the client to the gateway, two to the leader, two to ask the time, two to the peers, and one to the store.
Each "two" is a letter and its answer, through a mailbox server. The jitter is the test network's, but the count is ours, and even the quietest quarter missed the goal.

A read asks the time while it is proved. A write asks before it is proposed, and takes 6 ms longer at p50. Untried: asking the time while a write is under way, and keeping a call's gateway, mailbox server and leader in one zone. This network could not show the latter's gain.

### Faults

- The first storm of `long` stopped a route for 3.7 s. It fell among planned replacements, and the hosts were taking 18 cores. The second came 5 s after its sweep, so only its gap is known.
- When a zone was cut off in `long`, each healthy gateway that was left took 1.5 cores, for 0.5, and one generator of six counted 210,000 refusals in 5 s. In `later`, whose gateways keep a backlog, 5,390 writes were retried, for 159,394.
  But its routes were far smaller, so this is no clean comparison.
- A zone's return stopped routes for up to 2.1 s in `long`, and 1.2 s in `later`.
- Followers stayed on the slow gateway. Their p99 was then 63 ms, for 16.
- The cluster's memory grew from 9 GB to 15 in 23 minutes, and the largest worker's to 461 MB. [A later run](ten-thousand-workers.md#memory) found why.

### A loop of replacements

`4c88dfd4` started 1,047 workers in about a minute, for 35 slots. With a zone cut off, routes stopped for 19 s. We first suspected the slower volume that can lose its power, but a run without it, which we broke off, looped too.
Six crews leave twelve shards uneven, so the new cluster had moved 537 records by itself. A report left out which record a node runs, and keepers took every moved node for absent.
`42d8eb56` had fixed that meanwhile: `later` moved 515 records, and started no worker for it.

The cut of all 42 machines' power fell in that loop. All 11.5 million writes were in the logs. Every route had written 12 s† after the restart, which was not repeated without the loop.

## Growth

A unit is ten machines and 1,000 routes: three gateways, two mailbox servers, and five machines with a shard and a launcher. Each run lasted 30 s at `66192982`, with no zones and no slow machine (`grow*`).

| writes a second, for each unit | 10 machines: write p50, p99 | cores | round trip p50, p99 | 40 machines: write p50, p99 | cores | round trip p50, p99 |
|--:|---|--:|---|---|--:|---|
| 4,000 | 31, **48** | 5.5 | 1.8, 7.1 | 40, 69 | 21.9 | 2.2, 9.3 |
| 10,000 | 38, 87† | 7.3 | 2.1, 14.7 | 49, 94 | 28.7 | 2.5, 10.7 |
| 16,000 | 40, 91 | 8.3 | 2.1, 8.9 | 46, 79 | 32.4 | 2.1, 7.2 |
| 22,000 | 45, 98 | 9.5 | 2.0, 7.1 | 64, 161† | 36.5 | 2.6, 12.1 |

Four times the load takes four times the cores, and both sizes decided all that they were offered. The median is 6 to 19 ms higher on forty machines, which the round trips explain only in part. The rest was not traced.

**Not run:** TLS. A destroyed shard and 10,000 workers of one node each [came later](ten-thousand-workers.md).
