# Shedding by queue delay

**Problem.** At three times its load a cluster queued for seconds, and held needless elections. The first governor
([gateway.md](gateway.md#who-is-refused)) waited 400 ms, narrowed by an eighth at a time, and looked only at most answers of
the whole cluster. So one overloaded worker could fill the gate, and everything admitted in the first second waited long.
A fixed gate is no cure: 1,500 calls refused 23% of a load that fits.

## The design

[governor.go](../ferrybook/gateway/governor.go) runs once for each worker that leads, and once for the cluster. The courier says
who leads. With one node a worker no single worker has enough calls to judge by, and the cluster's governor does the work.

- **A gate stays wide open until a queue grows while it is served.** After an election answers outnumber calls. With a slow store
  the two are equal. Neither is refused.
- **A surge is believed in two windows of 40 ms.** By arithmetic, at three times the load every call admitted after 135 ms waits over
  200 ms, and a 30 s run can afford about 100 ms of those. Without a surge the waits must rise for a second, so that a worker that
  is slow for a moment, as an heir is, refuses nobody.
- **Then the width follows the wait**, toward a geometric mean of 70 ms (90 for the cluster). The plain mean was passed over,
  since one call that waited for an election would move it.
- **If the narrowest gate is still slow, the wait is not our queue.** The aim becomes twice that wait, for ten seconds.
  At first it decayed instead, and was gone before the gate had reopened: the model decided 6,705 calls a second of 40,000.
- **Shedding ends after a second in which under a fifth of the calls were refused.** At first it ended when none were. Each small burst then
  met the narrow gate and renewed it, and one run took 15 s to return to normal.
- A refusal is made before the body is parsed.

`governor_test.go` runs all this against a model of queues, on made-up time.

## Measured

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
| **new, as it is**, with 27 of the host's cores busy | 30 s | 14,022 | 8,505 | 82, 255 ms | never, by `bench`'s rule |

In the last run the generator itself was 47 ms late at p99. From 2 to 17 s after the overload nothing was refused, and p99 was 106 to 160 ms.
Then refusals began again, while other work was filling the host.

So the wait is held near the goal of 200 ms, on either side of it, and the gateways took 0.16 GB where they took 0.42.
**90% of the best throughput is not shown.** The short runs decided 76 to 83% of what the old governor did with its long queue, and less of
its best run. Larger batches are cheaper, so some of that is real. It needs a host whose speed holds still.

Larger runs, made while other work kept the host at a load of 70 to 200, collapsed with either governor, and were invalid: the
generator fell seconds behind. They did show one limit. **A gateway that cannot get the cores to refuse** 90,000 tries a second, at about 11 µs each,
makes admitted calls queue behind the refusals, and then narrows to no purpose. Only more gateways, or more cores for them, cure that.

## Lost: retrying later while answers are slow

The courier's first retry waited three times the usual answer, if that was over 100 ms (91499e6, removed in f9d0f28). With waits held at 70 ms
few calls are repeated anyway, and no run showed a gain. It also left one story of `TestAColdLeaderKeepsSelling` with no refusal to check.
