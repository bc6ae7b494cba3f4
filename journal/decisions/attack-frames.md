# An attack on frames and crews

A tester who wrote none of it read [frames](frames.md) and [stored crews](crews.md), and then attacked them. No write was lost, no answer was wrong and no stamp was stale.
Two bugs stopped routes, and both are mended. The real runs had six cores of a very busy host, so their times are upper bounds.

## A move that the copies never got

**Showed.** Three of the catalog's shards were stopped within 60 ms of a repacking. Of 100 routes that kept a majority, at most 18 answered 17 s later, in four tries of six. They came back only with the catalog.

**Cause.** A keeper ends a route's old workers as soon as it hears of the move. The gateways ask once a second, and go by the shards' copies while the catalog is down. But a copy was made only from a further read of the catalog.

| option | |
|---|---|
| Keepers act only on what the copies show. | A gateway that asks the catalog is then ahead of every keeper. |
| Keepers relay calls to the new crew. | That carries 1,000 calls a second, and keepers that have not heard still staff the old crew. |
| **Each keeper [gives the copies](../../internal/keeper/disks/copies.go) the moves that it acts on.** | It needs no word from the catalog. It only adds items, since it does not know the machines' versions. |

All 100 now answered within 2.4 s, in six tries of six. By reasoning, a gateway can still be the only one to have heard: that is in [the limitations](../../docs/limitations.md#limits-of-the-design).

**Test.** `steward.TestAMoveReachesTheCopiesThoughTheCatalogStops`.

## A packing that was imposed again and again

**Showed.** Two machines were started together with different values of `--nodes-per-worker`. They moved 2,000 routes four times, and one route waited 11 s.
We first blamed bids that tie, since the second move's workers read the same counters as the first's. In ten simulated runs of 300 routes that cost 3.3 s at most (see `sim.TestRoutesThatMoveTwiceInARowAreSoonBack`). The logs then showed the two further moves.

**Cause.** A machine packed once for each topology, by the value that it had been started with. Every edit of the cluster file makes a new topology, and so does the first look at it, two seconds after a start.
So after a change of the setting, any later edit had the machines that were not restarted undo it.

**Fix.** A machine's own value counts once. After that the catalog's stands, and only the default follows the launchers. Two rivals now moved the routes twice, and the longest wait was 1.7 s. That is one run, without the earlier faults of the first.

**Test.** `e2e.TestALaterEditOfTheClusterFileMovesNoRoute`.

## Left as it is

- On several machines, a packing for which the launchers have no room is carried out. Of 60 routes, 29 stayed down until it was undone, which then took under 4 s. No machine knows the others' room, so the manual says it.
- By reading: a worker that is paused across a tick can tick its later nodes up to a second late, and then twice. Followers only probe such a leader.

## What held

| attack | size |
|---|---|
| Seeds with every worker shared, and moves in most. Reused messages were overwritten after use, and the library's commit index was compared with the bypass's at each switch. Some had mistaken losses, leaps, timers or zones. | 2,954 seeds |
| The same with small limits, so that shedding, paced starts, beats, crowded pacing, full windows and rewrites come often. Leaders were shed in 1,398. | 3,355 seeds. One failed by a fault of the checker, and passes since that was mended |
| A hidden freeze at each step of a round of clocks that two routes share | `sim.TestARoundForOneRouteTellsNoTimeForALaterCallOnAnother` |
| `mayfly chaos` with 40 nodes a worker, twins and bad mail: stale leaders, old and empty disks, a full disk, a backup | 9 faults. It missed two goals for retirements: three workers timed out, and a write took 365 ms |
| The same on PostgreSQL, with two crashes of it | 9 faults |
| The same on the DynamoDB emulator, where 5% of the writes fail and still land | 7 faults |
| A throttled route in the same frames as a quiet one, on that emulator | the quiet one's longest write went from 8 to 52 ms |
| Five repackings of 400 routes on twelve machines, into crews that span shards, among creations and deletions, killed keepers, zombies, an empty disk and dead machines | 54,568 writes checked; the longest wait was 2.1 s |
| 2,000 routes at 80 to 2,000 a worker, with twins, a backup, two dead shards and their old disks | 59,792 writes checked; waits of up to 4.4 s, before the rivals above |
| The loss of 50 routes accepted during a repacking, while keepers were killed | each of 200 seats was still taken |

## What the usual checks reach

Of 400 ordinary seeds, 183 asked for proofs in frames, 399 gave a copy of a frame its first verdicts, 69 moved a route, and only 3 repacked through the catalog.
They ran every line of the bypass but two panics and one early return, and all of the queue and the proofs. None shed a leader, paced a start, or had the lobby wait for a launcher's word. Those have scripted tests.
Without the test of the claim, seed 51 gave a stale read. Without the check of the term, seed 581 did.

[The model](../../internal/verify/model/frames/model.go) has one group of three nodes, one entry and one election. It has no bypass, shared clock or move, no write that fails, and no successor that acknowledges. Those rest on the simulator and on `replica`'s comparison with the library.
