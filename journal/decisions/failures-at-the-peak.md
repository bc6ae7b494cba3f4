# Stalls, restarts and one bad machine, on 0.4.0

None of these rows had been run since the witnesses' rule was rewritten. Full-size figures are of `scripts/peak.sh ROW --cold-start 200ms --warmup 3s` on one 32-core AMD EPYC VM, with phases of 6 to 10 s.
Every answer was checked, and none was wrong. † marks a run whose generator fell behind. [A patch](../measurements/restart-trace.patch) notes the time of each step, and has the scripts.

## One bad machine of fifteen

**All nine rows had collapsed** ([QD1](../bugs/qd1-one-bad-machine-held-up-every-call.md)). The store's stage of the typical write was 58 ms, which led to the census. The canvass was found by reading.
We first blamed the gateways' windows and the copies of frames for the tail of seconds, since a light load showed only 110 ms. Neither was changed.

Each cell is one run. "After" also has the other work of the same day. Without a fault, write p50 and p99 were 21 to 24 and 29 to 77 ms before, and 18 to 21 and 24 to 31 after.

| the machine | is | write p50 and p99 while it lasts, ms: before | after | p99 of the first 5 s: before | after |
|---|---|--:|--:|--:|--:|
| that leads most | dead | 70, 1,155 | 40, 52 | 2,933 | 348 |
| | hung | 71, 1,270 | 38, 47 | 2,261 | 375 |
| | slow | 94, 168 | 36, 52 | 317 | 144 |
| of a seed | dead | 73, 1,679 | 39, 50 | 3,146 | 119 |
| | hung | 71, 2,425 | 39, 55 | 2,408 | 119 |
| | slow | 95, 168 | 36, 52 | 175 | 79 |
| in front | dead | 73, about 1,000 | 39, 49 | about 1,300 | 490 |
| | hung† | 74, 1,081 | 39, 48 | 1,221 | 946 |
| | slow | 66, 139 | **142, 363** | 175 | 369 |

**The goal of 1.25 times is missed in every row:** p99 is 1.7 to 2.3 times the usual while the fault lasts, and no whole minute was run. **The last row got worse** ([QD2](../bugs/qd2-a-chief-that-keeps-pausing.md)).

**The least.** The rule gives a silent machine 20 ms in a round that begins after the call came, and [no less is safe](../bugs/a250-a-silent-machine.md). So a write takes the wait for the next round, which is up to 5 ms, those 20, and about 6 outside the store.
That is 28 ms for the median and 31 or more for p99, until the machine is listed as dead. In 0.3.0 the injected delay hid part of that wait, and the usual p99 was higher.

| change | gain by itself |
|---|---|
| Censuses overlap | One crew at 5,000 writes a second: with the next three, the typical write's store stage is 30 ms. It was 58 at a lighter load. We built it twice, and kept the form that also serves real networks |
| A canvass counts only its own answers, and canvasses overlap | Simulated: a vote waits at most 66 ms beside a silent machine. By the old code it was 250 to 500 |
| A machine's delays add up in a census | Simulated: beside one that runs for 10 ms in 80, no call of 100 waits over 34 ms, where 62 did |
| Votes have calls of their own | Not timed apart. Each vote held up the other routes' writes in its own call, and in the three that it rode in |

**The third change gave up a protection, and was taken out** ([QO1](../bugs/qo1-a-stutter-cost-a-machine-its-time.md)). The "slow" rows above were timed with it. A call again waits out such a machine's pause.

**Why the last are last,** on one crew and ten quiet cores:

| the slowest 1% | ms | what they wait for |
|---|--:|---|
| at the death of the first chief | 475 | Each shard gives it 400 ms, and every write waits. To go sooner would scatter the shards in an overload. A look at the chief could tell the two apart, and was not built |
| when a gateway hangs | 860 | The client, before it turns to another. That is a third of the calls, for under a second |
| when a slow machine leads | 209 | Its crews take 1.4 s to judge it. Half of its routes have moved after 1.9 s, and the last after 2.9 |
| while the fault lasts | 130 to 150 | Planned handovers, each of whose votes waits 50 ms for the silent machine |

## One silent machine of six

The rule allows the wait for the next look and 20 ms in it, which is 20 to 25.25 ms. A quiet shard took up to 10 more, since it spaced its looks as if they were over at once. A simulated test now holds it to that bound.
The generator's smallest cluster has eight machines. There, at 1,000 writes a second beside a hung one, the typical write's store stage went from 27.7 to 25.7 ms, and write p99 from 35.3 to 32.0. Each is one run.

## Every shard stalls for a second

The least is the second itself, and the time to work off 40,000 writes and as many reads with what is spare. At about 60,000 a second that is two more.
In three stalls†, every route wrote after 1.7 to 1.9 s, and p99 was normal after 3 s, where 0.3.0 took 6. Nothing was changed. The generator was 24 to 27 ms late for one try in a hundred, and may be 10.

## Everything restarts

At the peak every route wrote after 3.5, 3.7 and 3.6 s†, and with that day's cheaper replays and turns after 3.2 s† three times. So **the goal of 3 s is missed**. [The least](restarts.md) is about 2.2 s.
These are two restarts† of one crew, with 667 routes at 13,333 writes a second on ten quiet cores. Times are in s after the signal: for half, nine in ten, and the last.

| | first | second | what they did |
|---|---|---|---|
| the shards listen | 0.74 to 0.76 | 0.31 to 0.36 | 0.15 to end and be started, and then reading their disks |
| the keeper has a list | 0.92 | 0.57 | waiting: it reads the copies 0.2 s after its start, and every 0.2 s |
| the workers run | 1.15 to 1.26 | 0.92 to 1.04 | waiting for cold starts |
| the catalog answers | 1.46 | 1.27 | its own rejoin and election, beside the next row |
| a node has read its log | 1.53, 1.81, 2.14 | 1.22, 1.47, 1.90 | receiving: up to 48 MB a worker, at 60 MB/s |
| it has rejoined | 1.96, 2.05, 2.31 | 1.60, 1.73, 2.44 | waiting for its peers' logs, and then polling for their terms |
| a route has a leader | 2.14, 2.29, 2.69 | 1.74, 1.97, 2.38 | waiting for its turn to stand, and for votes |
| it has answered | 2.31, 2.49, 2.84 | 1.94, 2.11, 2.56 | computing: the replay |
| the last hold is decided | 3.17 | 2.63 | waiting behind the backlog |

In the last restart at the full peak, the logs were read after 1.56, 1.88 and 2.05 s, the catalog answered after 1.80, and the routes after 2.45, 2.70 and 3.10.

The tail from nine in ten to the last is 0.4 s, and begins with the slowest logs to be read. No one wait is over 0.2 s, and runs differ by more than that, so none was changed.
**What stands in the way** is that all five nodes read a log which only the leader replays. That takes 0.9 s, and the rejoin waits for it. A node that rejoins by its record's head would remove it, but needs a new safety argument.

## That, with 100,000 routes

The cluster was killed with every route asleep, and started on ten quiet cores, with its data in memory. Then 2,000 routes were each sent a write, with no other load. The builds ran in turn.

| s after the start | before | after |
|---|---|---|
| half of them had written | 5.7, 5.4, 5.4 | 3.7, 3.9, 4.6 |
| the last had | 5.8, 5.5, 5.6 | 4.3, 4.1, 5.1 |

The least is about 2 s: 0.7 to open the shards, 0.3 to read one list, 0.5 for the slowest cold start, and a dozen store calls. These steps are of one run each, with 300 routes.

| s after the start | before | after | what it was |
|---|--:|--:|---|
| the shards listen | 0.8 | 0.9 | computing: 100,000 records each |
| the keeper has a list | 2.2 | 1.6 | computing: it merged the copies twice, and grew its tables by steps |
| the gateways have one | 3.8 | 2.0 | waiting for a second, and then for `up` to read the copies for each of the eight |
| the records may rejoin | 5.3 | 3.2 | waiting: ten clients read the whole list from one cold leader for 2.7 s, and the keeper then merged it for 0.5 |
| the last route has written | 5.6 | 3.3 | |

| change | gain |
|---|---|
| The keeper asks the catalog only about the entries that wait. The copies give their revisions, so that takes no new query. If any differs, it reads the whole list as before. A client that knows nothing adopts the copies' list as it is, and gateways share one read of it | 5.6 to 4.3 s |
| The keeper makes its tables at full size. It had been stopped for so long that it took itself for paused, and stood back for a second | 4.3 to 3.3 s |

`mayfly bench --scenario restart-machine` ran once on each build†, on ten cores that other work shared, with 500 routes at 1,000 writes a second. The last wrote after 10.6 s before, and 4.4 after, when the cores were less crowded. The full-size row has not been run.

What is left: each client is stopped for 0.4 s while it merges the catalog's own list, and the visits to sleepers begin while the busy routes are still rejoining.

## Not done

- **A server that has run for long could be restarted at once,** which would save 0.1 s. But Ctrl-C reaches the servers before `up`, which would start them again.
- **The keeper's rules that make room for the catalog stay,** though [a launcher now exceeds its limit](../bugs/zl1-every-worker-remembers-and-the-catalog-waits.md) for it. Lambda needs them. The simulator's limit stays hard, and 150 strained seeds also passed with the excess.
