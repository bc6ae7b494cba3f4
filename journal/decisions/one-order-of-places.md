# One order of places

## The problem

At full launchers the keeper had grown a rule for each late case: crews that were chosen or set aside, launches in reserve, a flag and a count in each announcement, and two rounds with clocks of their own.
None of them put the catalog first where it had to take from a whole crew ([TZ4](../bugs/tz4-whole-crews-keep-the-catalog-out.md)). No random seed filled the launchers, so every such bug had been found on real processes.

## Wider seeds first

`soak -strain` gives each seed a real catalog, two to six routes and up to three keepers. After a short storm it does one of three things:

- It takes places from the launchers, and may then kill every worker or one shard, or restart all shards, perhaps with an empty disk. The catalog must answer in 5 s, and the routes in 15 s if they all fit.
- It moves every record to new shards, has the old ones leave, and cuts off most launchers.
- It leaves faults in place, which no seed had done beside a real catalog.

A restart is given room for all majorities. With five places in all, every worker left could be the last to know of a write, and those rightly stay.

## The design

[`reach`](../../internal/keeper/reach/reach.go) is the one table of the shards, and the only code that polls them. It also knows which are in use ([VK1](../bugs/vk1-departed-shards-count-against-a-keeper.md)).
Launchers and workers are not in it. Each of those already has one record and one asker, and a worker's life is judged by roll calls, not by answers.

[`plan`](../../internal/keeper/plan/rank.go) is pure. It ranks each crew, launches go in that order, and `Next` says who makes room. Each keeper announces its waiting crews, and all put those into their own order.
The rule that nobody leaves who may be the last to know of a write is unchanged, in [`dismiss.go`](../../internal/keeper/dismiss.go). Workers now go one by one, as many as are wanted, and not by whole crews.

## What failed, and wrong guesses

| idea | what happened |
|---|---|
| One delay before any eviction | Ruled out by reading. One story demands that no needed worker goes in a shortage of 3 s, and another that spare ones go in time for an answer in 5 s. There is a table of five figures instead. |
| A keeper announces only its best rank | Then the others free one crew's places for each round. It announces up to 64 crews. |
| The catalog always keeps five places | By reading: after a restart it would take two from a route, and never give them back. Its spare workers go last instead. |
| Take a stopped crew's workers only if they complete the taker | In one seed of 200 the catalog lacked four. One keeper had three to give and another one, so neither gave any. They now go one by one. |
| That, with nothing remembered | By reading: a crew that loses its last worker no longer looks suspect, rises, and takes the place back. A group now stays suspect until it is viable. |
| Launch by rank, and change nothing else | In 100 seeds of a pause of all workers on a busy processor, the longest silence averaged 3.52 s against 3.43, and one took 6. Successors that no quorum needed were taking the cores. They now wait for the quorums' starts. |
| Make those wait always | A cold start of 1 s then missed its limit: the extra launches cover its long tail. |
| The keeper's standing in does for any record | Not beside a dead shard, where one seed's catalog waited for it in vain. |
| A worker that is sent away leaves | By reading: one that stays would be chosen again and again. It is now passed over for a while. |

## What it gained

| | before | after |
|---|--:|--:|
| late seeds of `soak -strain -first 2001 -seeds 500` | 92 | 0 |
| routes that write in [RE4](../bugs/re4-mixed-crews-serve-in-part.md)'s script, of 24 | 10, by its tester | 17 and 18 |
| a simulated write after its leader is killed, or paused; mean of 60 seeds | 108 ms; 465 ms | the same |
| the longest write during planned replacements; mean of 10 seeds | 32 ms | the same |

In the first 200 seeds, the table alone took the late ones from 35 to 23. All twelve were VK1.
Before the last fixes, 5 of 2,000 seeds were late. Two of those are mended ([ZH1](../bugs/zh1-a-successor-that-is-needed-gets-no-place.md), and the standing in). The other three were not:

- Two workers each had some of a slot's nodes, and so held a place that another crew needed. Their successor needs a place too.
- There were five places in all, a shard died, and every worker that the catalog could have replaced might have been the last to know of a write.
- Under lasting faults, launches were never heard from. The launchers were not full.

## What it did not

It was meant to save about 350 lines. It added 420.

| | before | after |
|---|--:|--:|
| lines of package `keeper` | 6,382 | 6,242 |
| with `plan` and `reach` | 6,382 | about 6,800 |
| methods of `Keeper` | 246 | 243 |
| unexported fields that hold a duration, in `keeper` | 80 | 73, and 6 in `reach` |

The old rules were short because they did less: no order across keepers, no place for the catalog, no weighing of routes. And the pure package needs a view of each crew, which takes 100 lines to build.
The gain is that the policy is in one place, with no state, and is tested by [scripts](../../internal/keeper/plan/testdata).

## Tests that changed

- `sim.TestNoWorkerMakesRoomJustAfterItsShardHasRestarted` and `sim.TestNoWorkerMakesRoomJustAfterItsShardHasDied` lost the shard 20 ms before the worker's end, and took that to be before its last write.
  With other timings that write landed 45 ms before the end, which is `TestAShardIsLostJustAfterItsWorkerHasMadeRoom`'s case without its witnesses. They now lose it 2 µs before the write lands. Both guards still make them fail.
- The samples "alive, and short of room" and "alive, and asking for places" have gone with their fields. They only passed between programs, and protocol 5 is not released.
