# Runs on one machine

These runs are from before `52f117e`. [The manual](../../docs/reference/performance.md) has the present figures.

**With a follower on every log, a heavy day's peak does not fit one 32-core machine beside its load generator.** No answer was wrong, but all three
ten-minute runs are invalid, since the generator fell behind. The one on a quiet host had a write p99 of 1.3 s, against a goal of 50 ms. The two on a busy host collapsed.
For many machines, see [the runs](runs-on-many-machines.md). [peak.md](../decisions/peak.md) says what was tried, and where the time goes.

## The runs

All are of `36d1c83`, one after another on one 32-core AMD EPYC VM, which also ran the generator. The traffic is `bench`'s heavy day: bursts of 1.3 times the rate,
as many reads as writes, and a follower on every route. Store calls take 10 ms at the median and 80 at p99 and are synced, workers live two minutes and are
killed at random, and every answer is checked. Unless a row says otherwise, there are 2,000 routes and 667 nodes a worker.

    make build && scripts/peak.sh ROW

Times are in ms, and run from when a call was due, so they include the generator's lateness. A run is **invalid** if that is over 10 ms at p99: it then shows that a goal was not met
here, and not what the cluster alone would do. *Stolen* is the cores that the host took away. No run is left out, and [results/one-machine.txt](results/one-machine.txt) has their summaries.

| row | run | goal | write p50 | write p99 | cores | GB at most | stolen | generator late | |
|---|---|---|--:|--:|--:|--:|--:|--:|---|
| `peak` | 40,000 writes/s, 10 min | p50 26, p99 50; 20 cores, 6 GB | 45.6 | 1,327 | 21.2 | 8.4 | 0.1 | 492 | **missed**, invalid |
| | again (the median) | | 9,634 | unanswered | 19.1 | 8.1 | 2.5 | 10,027 | invalid; 7% of calls never sent |
| | again (the worst) | | 10,420 | unanswered | 17.4 | 7.9 | 5.1 | 10,027 | invalid; 20% never sent |
| `most` | 30,000 writes/s, 2 min | p99 35 | 1,606 | 7,045 | 17.4 | 6.7 | 4.7 | 3,801 | **not shown**, invalid |
| `reads` | 4,000 writes/s and 20 reads each, 200 routes, one node a worker, 1 min | p99 40 | 10,420 | unanswered | 22.8 | 6.7 | 0.1 | 10,027 | **missed**, invalid; 16% never sent |
| `serial` | 30,000, 1 min; a node's store calls go one at a time | | 75.3 | 133 | 19.5 | 6.3 | 0 | 5 | valid |
| `together` | likewise; the whole store is slow together | | 28.0 | 117 | 18.2 | 6.0 | 0 | 5 | valid |
| `mailbox` | likewise; mail takes 5 ms, and 20 at p99 | | 70.7 | 151 | 20.1 | 6.1 | 0.1 | 15 | invalid |

No route may be silent for a second. At the peak the longest silences were 2.1, 3.6 and 4.9 s. In the quiet run, half of the seconds had a p99 above 114 ms.

**The storm** (`storm`) kills 30% of the workers at the peak, three times. Every route took a new hold within 1.33, 1.18 and **2.29 s**, against a goal of 2.
The run is invalid, with 1.0 cores stolen in its last storm, and its p99 was over a second before the first.

**Three times the load** (`overload`) takes one crew of 667 routes from 10,000 writes a second to 30,000, for 30 s. It decided 30,100 of the 31,198 a second that were offered, and was
back to normal at once. The admitted writes had a p99 of **475 ms**, against a goal of 200. That phase is invalid, with 3.7 cores stolen. Before and after it, p99 was 31 and 33 ms.

**Not measured:** three quarters of the peak on a quiet host; the peak without followers (`unfollowed`); the last three rows at the full peak; and one node a worker at one read a write.

## Is it slower than it was?

We cannot say. At `1f4b04e`, with no followers, three valid runs of three minutes gave a p99 of 55 to 56 ms on 18.1 to 18.6 cores and 6.2 GB. Since then the traffic has gained followers, the generator and
the code have both changed, and the two commits have not run in turn on one VM. The nearest trial without followers took 19.7 cores, and was invalid at a p99 of 81 ms.
With one node a worker, 4,000 writes a second on 200 routes had a p99 of 29 ms on 12.9 to 13.5 cores at `9a77d80`, also without followers.

## Against other systems

**These figures are old.** They are of `1206f33`, on light traffic, in runs of 10 s on a quiet host: three rounds at 4,000 writes/s, and one at 40,000. The [peers](../../peers/README.md) get the same storage
delay but an easier job: no HTTP, no reads, no recycling. So Mayfly takes no reads here either.

    cd peers && go build && ./peers -rate 4000 -measure 10s postgres     # or etcd, or dragonboat
    bin/mayfly bench --profile light --routes 2000 --nodes-per-worker 400 --shards 5 --lifetime 2m \
        --rate 4000 --gateways 1 --reads-per-write 0 --duration 10s --replicas 5     # or 1; three gateways at 40,000

| system | copies | 4,000/s: p50 | p99 | cores | 40,000/s: p50 | p99 | p99.9 | cores |
|---|---|---|---|---|---|---|---|---|
| Mayfly | 5 | 20.1, 20.4, 20.4 | **34.8, 42.2, 35.8** | 4.7 to 5.0 | 26.9 | **45.8** | 55.0 | 13.3 |
| Mayfly, `--replicas 1` | 1 | 17.2, 17.4, 17.3 | 46.1, 46.1, 45.3 | 1.6 to 1.7 | 22.4 | 51.5 | 67.6 | 5.2 |
| PostgreSQL | 1 | 25.9, 28.5, 28.2 | 482, 148, 149 | 0.4 | 30.8 | 166 | 191 | 1.9 |
| etcd | 5 | 53.7, 52.6, 55.1 | 169, 170, 147 | 2.7 to 3.0 | 3,563 | unanswered | | 6.9 |
| Dragonboat | 5 | 40.5, 41.1, 40.2 | 162, 155, 164 | 10.2 to 10.6 | 53.2 | 184 | 274 | 12.7 |

etcd decided 27,893 of the 40,000 a second. Cores are the servers', with Mayfly's gateways.

## Where we lose

- **Cores.** PostgreSQL took 40,000 writes a second on 1.9 cores, and Mayfly on 13.3.
- **The premise.** Our lead in the tail comes from a slow store whose calls overlap, and are slow independently. The peers sync one log, one call at a time. Under that rule (`serial`)
  our p99 is 133 ms, where theirs was about 150 or more. With a local disk's latency in place of the injected delay, we would not expect a lead.
- **The median.** A single fenced writer (`--replicas 1`) was 3 to 4.5 ms faster, on 40% of the cores or less. But its route stops with its worker or its shard.
- **A store that bills by the item.** Without riders, a booking is about 4.6 fenced writes, which DynamoDB charges for one by one.
- **Complexity.** Launchers, keepers, mailboxes, shards and gateways are much more to run than one database.
