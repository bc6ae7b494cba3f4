# A quick verdict, and CI's parts side by side

## The problem

`make test` was the only verdict, and CI took 19 to 24 minutes on 32 cores. CI ran its steps in turn and stopped at the first
failure. The simulator took eight to eleven minutes under the race detector, which has little to find in a test of one goroutine.
And the soak repeated the first 2,000 seeds of `TestSeeds`.

The time is in few tests. We timed 945 on one thread, leaving out the simulator, the browser and the packages that need a cluster or a database.
They took 995 s, of which the 850 that take under a second each made 72 s.

## `make quick`

It runs most packages with `-short`, then the simulator's stories and bounds, 20 seeds and a replay. A slow test skips itself under `-short`,
and so does any that needs PostgreSQL or an emulator. `NOT_QUICK` in the Makefile lists the packages that are left out, so a new package is in.
The rules on which disk may serve, in `cluster/progress` and `cluster/instance`, are among those left out: run them if you change them.

| one run each, on one core of a busy machine, already compiled | time |
|---|--:|
| first try, with 50 seeds | 100 s |
| 20 seeds, three more tests skipped, and no `internal/base` (`7e345bfb`) | **77 s** |
| the first try again, with nothing changed | 23 s |

So it is over the minute that was the aim. About 25 s go to linking and to the go command, not to tests. Most of the 23 s was the simulator:
Go caches no run that has a flag of its own, so `-short` now limits the seeds instead of `-sim.seeds`. Compiling after a change comes on top.

No wait was moved to `synctest`. The slowest tests of the packages that are in compute, and do not wait.

## `make test`

Tests that are one goroutine now run in full without the race detector: those of the simulator, `keeper`, `rsm` and `wal`, and the gateway's two sweeps.
Under it run the short tests of those three packages, the rest of the gateway, and the simulator's stories, replay, tallies and at least 80 seeds.
No test or seed is dropped. Several sweeps had only run with the few seeds that they take under the detector: that of clocks now draws from 4,000, not 320.

`TestCoresHaveNoWayOut` is what keeps those packages to one goroutine. It read only imports, and passed with a goroutine and `time.Now` in `node`.
It now reads the syntax, and `TestEachWayOutIsFound` shows that it can fail. It does not follow calls into other packages, or notice the order of a map.

## CI

| option | verdict |
|---|---|
| All parts on all cores | Not tried again: timed load was [starved](../bugs/f5-load-tests-starve-each-other.md) that way before. |
| The same, with the others at a low priority | Not tried. Other packages' tests wait in real time too, and would be the ones to starve. |
| Half the cores for `e2e`, `bench` and `chaos`, and half for all the rest | **Chosen**, from 32 cores up. Go runs as many tests at once as there are cores, so each test of `e2e` has the share that it had. |

On a smaller machine the parts take turns. Each runs even if another has failed, and a summary names the failures.

A reduced run on five cores took 3,500 s of CPU. It had no `e2e`, `chaos`, lint or long sweeps of the simulator, and a tenth of the soak and the crashes.
The gateway under the race detector was its largest part, at 600 s, which is why its sweeps then moved. No test failed for lack of time,
though four cores ran all the parts but the timed one. From the cost of a seed, 0.2 s, we estimate 5,500 s of CPU for everything but the timed tests:
six minutes on 16 cores, and 45 on two. **The whole was not timed for this entry, on either size of machine.**
