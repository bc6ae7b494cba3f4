# Shedding by queue delay

[Windows and lines](recovery-under-load.md) have replaced this design.

**Problem.** At three times its load a cluster queued for seconds, and held needless elections. The first governor
([gateway.md](gateway.md#who-is-refused)) waited 400 ms, narrowed by an eighth at a time, and looked only at most answers of
the whole cluster. So one overloaded worker could fill the gate, and everything admitted in the first second waited long.
A fixed gate is no cure: 1,500 calls refused 23% of a load that fits.

The second governor narrowed one gate for all routes to fit the wait. But a dead route's calls stay for 10 s, and filled it: with three seconds of a
slow store, **every call on every route was refused for 7 s.** It also refused 41% of a burst that fitted, if the store was slow. Seven of the
fourteen stories in `healthy_test.go` failed.

## The design

`adaptive.go` runs once for each worker that leads, and once for the cluster. The courier says who leads.

- **A call is refused only for what its own route has in flight.** Under overload every route gets the same quota, chosen so that together they hold
  what is answered in 70 ms. What a route has beyond its quota, or while it answers nothing, is not counted. So no route can crowd out another.
- **Nothing is refused until a queue grows.** In a surge that is believed once waits pass 140 ms, or the backlog 210 ms. Without one, waits must
  rise for 1.5 s and pass 500 ms, since until then a store that is slowing looks the same.
- **A light load is never shed.** Under some 300 calls a second, what has been answered says nothing of what could be.
- **A wait that stays level is not our queue.** The aim becomes half as much again. This one rule replaces the test of futility
  and its memory.
- **Shedding ends after two seconds with few refusals.** When it took none at all, each small burst renewed it. It also ends after two seconds
  without a window of answers, or a worker would meet its next routes with an old quota.
- A refusal is made before the body is parsed. A fixed [limiter](../../internal/gateway/limiter.go) bounds memory. Dead routes do take room there, but
  never all of it.

`adaptive_test.go` and `healthy_test.go` run all this against models of queues, on made-up time.

## Three times the load

A 32-core AMD EPYC VM that other work kept at a load of 20 to 400, so the speed of its cores varied twofold. `up --routes 400 --nodes-per-worker 400 --gateways 2
--lifetime 3h --random-kills 0`, with its data in memory, ran on three cores, and its gateways were moved to three more. It carries 8,000 writes a second at a p99 of about
50 ms. Two generators, on six other cores, ran `bench --admin ... --part I/2 --scenario overload --multiple 3 --rate 8000 --past 0 --old 0`, which offers 25,000 for 30 s.
Every run at this setting is here, in order. All were valid.

| rule | decided a second | admitted p99 | normal after | elections, launches |
|---|--:|--:|--:|--:|
| **as it is** (2635b5a) | 16,339 | 181 ms | 1 s | 0, 0 |
| as it was (90b9b35) | 17,363 | 175 ms | 1 s | 0, 0 |
| as it is, but aiming at 60 ms | 15,300 | 192 ms | 3 s | 0, 0 |
| no shedding, and only 18,000 offered for 15 s | 17,959 | 533 ms | never | 84, 0 |
| **as it is** | 17,879 | 170 ms | 1 s | 0, 0 |
| as it was | 13,229 | 215 ms | 1 s | 0, 0 |
| **as it is** | 20,185 | 175 ms | 3 s | 0, 0 |

So the wait and the return to normal are met here. The runs are too few to rank the two rules. **90% of the best throughput is likely, but not shown:** the worst run
has 91% of 17,959, but that is only a floor for the best. With one node a worker (20 routes on two cores, five times 2,000 for 20 s), p99 was 185 ms, normal came
after 1 s, and the overload had no election. Only the run without shedding, whose waits reached 900 ms, moved any leaders during an overload: 84, once each.

**Where the goal is missed, and why.**

- **Gateways that share full cores with the rest.** A refusal costs about 10 µs, a third of it in the kernel, and a call that is shed is tried three times. With all on four cores
  and 24,000 writes offered, the gateways took 1.6, and calls queued in their sockets, where no limit sees them. p99 was 995 ms, and the run invalid. This is not cured.
- **One core for all the workers and shards.** Three runs at 2,500 and 7,800 had a p99 of 222 to 247 ms, against 217 to 256 before the changes. Typical waits were at the aim.
- **A planned replacement on that one core** seems to be what spoils the return to normal. Refusals ended within 2 s. But each of four runs with the default lifetime started one
  worker and had some 30 elections, in three of them after the overload, where the waits relapsed. With a lifetime of three hours, normal came after 3 s, and with the old rule after 14.
- **One generator process** fell behind above some 80,000 tries a second, and its lateness counts as the cluster's.
- Nothing was found in the workers or the shards, whose profile under overload is flat.

**The first second** had a p99 of 236 and 293 ms in the table's runs, while the backlog was believed only at 350 ms. At 210 it had 200, 183 and 130. The rush after a gateway's own pause would then pass
for a surge, so the rate of calls is now taken over 300 ms.

**After an outage,** a light load's backlog was measured against that load, and refused. `mayfly chaos --routes 4 --shards 5 --profile light --rate 40 --faults
kill-store,kill-mailboxes,kill-gateways,kill-everything,unmount-shards`, with `--outage` of 2, 7 and 20 s, now had no refusal, and every route wrote within 2.6 s.

**The 429s in the test of DynamoDB's throttling were a symptom.** With six copies of it on three cores, all six ran out of their minute: three with the old rule, and three with the new one, which
refused nothing. The emulator and the proxy before it take 63% of the CPU, and when starved they answer a few calls a second. The test still needs about a core to itself.

**The gap of 6.7 s in new holds** below is most likely the generator's. A gap goes on after a refused customer gives up, until the next hold is decided. And a route's writes go first to the payments
that are due, so one that has just lost its popularity asks for no hold: a shop whose rate falls from 600 to 30 a second asks for none for 5.1 s.

## Measured, with the first quotas

All on a busy 32-core AMD EPYC VM, unless it says otherwise. With one dead route and a store that slowed 25-fold for three seconds, none of
53,855 holds on other routes was refused. Nor was any of a doubled load on a store 15 times slower.

For overload, `up --routes 100 --nodes-per-worker 100 --shards 5 --gateways 2 --lifetime 2m` ran under `taskset` on one core with its data in memory, and its
gateways were moved to others. The load was `bench --admin ... --scenario overload --past 0 --old 0`. Rows with the same load ran side by side.

| rule | writes/s, before and during | for | decided | admitted p99 | normal after |
|---|---|--:|--:|--:|--:|
| second governor, six clusters on a quiet VM | 4,000 and 12,300 | 15 s | 3,101 to 4,811 | 221 to 461 ms | 4,000 did not fit |
| quotas at cafc691, three clusters there | | | 3,855 to 4,070 | 770 to 1,028 ms | |
| the same, aiming at 55 ms | | | 3,824 to 4,528 | 266 to 561 ms | |
| quotas at cafc691 | 2,000 and 11,200 | 10 s | 4,900 | 243 ms | 1 s |
| second governor | 2,000 and 10,400 | 15 s | 7,742 | 240 ms | 2 s |
| quotas, with a closer aim | | | 7,374 | 311 ms | 9 s |
| second governor | 4,000 and 12,500 | 15 s | 6,785 | 383 ms | 9 s |
| quotas, with a closer aim | | | 5,906 | 500 ms | 9 s |
| second governor | 3,000 and 9,400 | 30 s | 7,818 | 204 ms | 24 s |
| quotas at b98d65d | | | 7,936 | 406 ms | never |
| second governor, two runs | 3,000 and 9,400 | 30 s | 5,667 and 5,538 | 247 and 311 ms | 22 s, never |
| quotas, slower to forget a surge | | | 5,381 and 4,824 | 256 and 254 ms | never |
| second governor | 2,500 and 13,000 | 30 s | 6,340 | 242 ms | 2 s |
| quotas, slower to forget a surge | | | 6,658 | 237 ms | 22 s |
| the same, with a late generator | 2,000 and 10,400 | 30 s | 4,926 | 307 ms | 11 s |
| quotas, as they were first kept | 2,000 and 10,400 | 30 s | 6,491 | 220 ms | 23 s |

**Neither rule meets the goal on one shared core,** and they are about level. In the last run refusals ended within 5 s, and p99 was 53 ms in the next five;
a later stall set its 23 s. It also had a gap of 6.7 s in new holds on one route, whose other writes went on; see above. 90% of the best throughput is still not shown: with more
calls in flight a round is cheaper, so holding the wait down costs some. The goal needs a run at full size on a quiet host.

Two earlier runs at cafc691 decided 13,625 of 14,024 on two cores at a p99 of 209 ms, and 6,515 of 10,484 on one at 295 ms. One set, made while
other work kept the load at 160, collapsed with either rule.

**A wrong guess:** that the waits of answered calls would show a surge soon enough. A trace showed the steady state at its aim, and the whole tail in the
first second, by when half a second of backlog had been admitted. Hence the test of the backlog. The first version also aimed at twice a level wait
and came down slowly, which is the likely cause of its long waits when the usual load did not fit. And a mild overload became the usual load in
two seconds, after which its queues were no longer believed at once, so the usual is now remembered for ten. That version refused 120 holds on a slowing store,
probably at a quiet worker, which brought back the floor of 64 calls.

Retries after an outage look like a surge too: `mayfly chaos --routes 4 --shards 5 --profile light --rate 40 --outage 2s --faults unmount-shards,flip-bit`
had up to 155 refusals at cafc691. Counting a surge only while answers came at half their usual rate left 0, 0, 0 and 2 in four runs.
The rule for light loads has replaced that.

## Measured, with the second governor

A shared 32-core AMD EPYC VM. `up --routes 100 --nodes-per-worker 100 --shards 5 --gateways 2 --lifetime 2m`, with its data in memory, ran under
`taskset` on two cores, and its gateways were moved to others. The load was `bench --admin ... --scenario overload --multiple 3 --rate 4500 --past 0 --old 0`.
Every run at this setting is here. **What those two cores could do varied threefold** from minute to minute, so the rows rank little but the waits.

| governor | overload | writes/s offered | decided | admitted p50, p99 | normal after |
|---|--:|--:|--:|--:|--:|
| old (053cccb) | 15 s | 13,516 | 13,408: it fitted | 63, 229 ms | 0 s |
| old | 8 s | 15,575 | 10,424 | 164, 1,442 ms | 2 s |
| new, with later retries, on a busy host | 15 s | 13,585 | 8,676 | 82, 225 ms | 1 s |
| new, with later retries | 10 s | 15,125 | 7,925 | 78, 238 ms | 1 s |
| new, with later retries | 8 s | 15,543 | 8,658 | 77, 178 ms | 1 s |
| new, aiming at 95 ms; even 4,500 did not fit | 10 s | 15,141 | 4,385 | 110, 277 ms | never |
| new, ending after three seconds with no refusal | 30 s | 14,054 | 5,810 | 82, 184 ms | 15 s |
| **new, as it was kept**, with 27 of the host's cores busy | 30 s | 14,022 | 8,505 | 82, 255 ms | never, by `bench`'s rule |

In the last run the generator itself was 47 ms late at p99. From 2 to 17 s after the overload nothing was refused, and p99 was 106 to 160 ms.
Then refusals began again, while other work was filling the host.

So the wait is held near the goal of 200 ms, on either side of it, and the gateways took 0.16 GB where they took 0.42.
**90% of the best throughput is not shown.** The short runs decided 76 to 83% of what the old governor did with its long queue, and less of
its best run. Larger batches are cheaper, so some of that is real. It needs a host whose speed holds still.

Larger runs, made while other work kept the host at a load of 70 to 200, collapsed with either governor, and were invalid: the
generator fell seconds behind. They did show one limit. **A gateway that cannot get the cores to refuse** 90,000 tries a second, at about 11 µs each,
makes admitted calls queue behind the refusals, and then narrows to no purpose. Only more gateways, or more cores for them, cure that.

## Lost on one machine: retrying later while answers are slow

The courier's first retry waited three times the usual answer, if that was over 100 ms (91499e6, removed in f9d0f28). With waits held at 70 ms
few calls are repeated anyway, and no run showed a gain. It also left one story of `TestAColdLeaderKeepsSelling` with no refusal to check.
It came back for [120 machines](scale.md#120-machines-in-three-zones), where a late route has a dozen gateways searching for its leader.
