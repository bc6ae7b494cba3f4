# The chief sets the pace for every shard

**Problem.** 160 machines on four full cores [stopped serving](../bugs/qo4-many-machines-on-four-cores.md), and did not come back. On [real machines](../measurements/where-the-time-goes.md), the same rule took a slow network for an overload.

## What a trace showed

A build counted the questions of every process, by kind. It ran the bug's command, on four cores of a busy host. These are questions a second, in one run that stopped.

| | chiefs at work | censuses' | petitions, and their repeats | looks | canvasses' | calls | a petition took, ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| serving | 4 | 13,000 | 740, 1,770 | 3,500 | 0 | 320 | 200 |
| stopped | 35 | 29,000 | 360, 1,080 | 7,500 | 2,100 | 1,400 | 370 |

- **Shards scattered.** One petition that ran out of time sent its shard to another chief for ten seconds. Each chief asks every machine, so more petitions ran out. Once all nine chiefs had failed, each shard took a machine of its own circle.
- **The median machine shows no overload.** It answered in 2 to 7 ms while a petition took 80 to 300, since a process that has slept runs first. On the real network it took 10.
- **A repeat that crosses its answer has the work done again.** Relays were asked again after 20 ms, and chiefs after 40, however long they had been taking.
- **Recycling tips it over.** Claims and votes bring 13,000 to 45,000 questions of canvasses a second.

A build that asked no witness served that load on 2.8 cores, at a write p50 of 13 ms. So the witnesses are what fills the four.

## Choice

Only pacing has changed. Each call waits for the same answers, and each machine has the same time.

1. While much of its circle is late, a shard leaves a chief only for a second's silence, and returns after a second. One lost petition does not count against a chief that has answered another.
2. The chief's *lag* is what the median section takes without its slowest machine, or three times the median machine's time, averaged over eight censuses. Twice the lag beyond 30 ms is added between rounds, up to 100 ms. One bad machine, a dead zone and a round trip of 10 ms all stay below that, though [a zone does not at first](../bugs/wf1-a-lost-zone-held-up-claims-and-votes.md).
3. The chief names that pause, and shards space their petitions, saves and canvasses by it.
4. A petition or a relay's question is repeated after twice what it has lately taken.

Two rules that had shown no gain are gone: no overlap at a median of 10 ms, and petitions two round trips apart.
A shard may have seven petitions open, for five. Beside a machine that stutters, a call among 160 then waits 93 ms at most, for 101 to 114.

## Each change by itself

In simulated time, 16 shards and 160 machines share four processors with other threads for six seconds (`rollback/overload_test.go`). Without those threads there are 17,500 questions a second, and a call waits 9 ms. There are no saves or canvasses. Each cell is one run.

| | 40 threads: questions a second; wait, ms | 80 | 160 | two seconds after the 160: questions; chiefs; wait |
|---|---|---|---|---|
| before | 35,000; 216 | 32,000; 517 | 43,000; 1,400 | 170,000; 23; 410 |
| now | 21,000; 141 | 16,000; 218 | 7,500; 623 | 17,500; 1; 10 |
| without 1 | 21,000; 141 | 15,000; 152 | 9,200; 288 | 44,000; 3; 9 |
| with 2 by the median machine alone | 20,000; 113 | 18,000; 407 | 16,000; 894 | 17,500; 1; 9 |
| without 3 | 21,000; 141 | 15,000; 264 | 6,700; 526 | 17,500; 1; 10 |
| without 4 | 34,000; 300 | 22,000; 624 | 10,600; 1,114 | 22,000; 4; 29 |

So 4 gains most here, 1 ends the overload with its cause but makes calls wait longer during it, and 3 shows nothing in this model. **A mild overload still brings a fifth more questions.**

| a call's mean wait on a slow network, ms | 4 ms a round trip: before, now | 10 ms |
|---|---|---|
| 42 machines | 15.5, 12.7 | 62, 30 |
| 160 machines | 21.9, 21.5 | 56, 42 |

That was not run on real machines.

## On real processes

The bug's command ran for 15 to 25 s on four cores of a host whose speed varied. Every run is invalid, and none that was checked had a wrong answer.

| build | at 300 writes a second |
|---|---|
| `52f8961b`'s `rollback`, which once seemed safe | stopped |
| before | stopped in three runs of three |
| 1 alone | stopped in one run, and p50 was over 750 ms by the end of three more |
| 1, 3, and a pause from a lag of 20 ms, with relays' repeats as before | stopped |
| all four, but for canvasses | served, p50 578 ms |
| that, with a pause from a lag of 8 ms | served, p50 176 to 1,028 ms in each 5 s |
| all four | served in four runs of four: p50 987, 537, 334 and 259 ms |

The first of those four had an earlier form of the canvasses' spacing, and six petitions. **At 600 writes a second the new build was failing too** when its run ended, and the old one was not, at a p50 of 2.6 s.
In a stop with one chief, the witnesses took about a quarter of the processors. The rest was spread over HTTP, the mail and the runtime.

**A cluster that has stopped [still does not come back](../bugs/qo4-many-machines-on-four-cores.md),** though it does in the model, which has no workers or elections.

## The price

The builds ran in turn, for 6 s a run. These are write p50 and p99 in ms, and † marks an invalid run.

| | before | now |
|---|---|---|
| 70 machines, 400 writes a second, on 3 cores of 4 | 15.2, 50; 15.9, 46; 15.7, 47; 16.2, 69 | 15.7, 82; 16.1, 43; 15.4, 33; 16.4, 46 |
| the same, earlier; the builds differed in other commits too | 15.6, 59; 16.5, 53; 18.7, 71; 21.4, 69 | 16.3, 64; 19.6, 72; 20.2, 88; 22.3, 67 |
| 160 machines, 2,000 a second, on 9 cores of 10; likewise | 24.4, 73†; 25.6, 200†; 19.6, 51 | 29.2, 66; 27.9, 100†; 23.4, 81 |

**So on cores that are nearly full, the median write may be 3 ms slower.** The old rule began to yield at a median answer of 4 ms, and the new one does at 10. 160 machines were not timed with cores to spare.

**Wrong guesses.** That `keepStep` fed the overload: petitions fell in it, and only their repeats grew. That a machine's quickest round trip would tell a slow network from an overload: idle real machines had 3.4 ms while the median took 10, so the excess would still pass for one. That was not built.
