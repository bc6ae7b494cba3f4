# After a worker's death

A worker of the peak leads about 133 routes. When it died, they went without a write for 200 to 400 ms, and the routes of its four heirs were slow too.
[An earlier trace](../measurements/where-a-recovery-goes.md) had found the phases. A new one showed that two thirds of the slow writes were those of other routes, behind turns of 25 to 40 ms.

| change | why |
|---|---|
| Replays run in [slices of 1.5 ms](../../internal/loop/background.go) after a turn's other work, the busiest route's first | Calls waited in one line with dozens of replays |
| [Looking ahead](../../internal/node/lookahead.go) waits until no replay can go on, and stops at commands that miss only what is on its way | It took as much processor as the replays |
| A crowded worker warms no cache while it replays | Those reads took the link and the core |
| The first in line opens its state as it campaigns | The election's three store calls hide the three of the fetches |
| A new leader tells all who lately called its worker. After a death so do its followers, which was added after the timings | A gateway that had not asked called the dead worker, and searched 100 ms later |
| A term's first entries go behind its probe | The first writes waited for two rounds of the store |
| One unanswered probe of a silent worker has all its followers probe it | Searches are paced, and a quiet route began its own 400 ms only at its first call |
| A newcomer leaves the election to a survivor that has asked for its vote, unless that is [the only one](../bugs/qm3-a-lone-survivor-led-everything.md) | Its link is full of logs, and its fetches took up to 800 ms |

## The limit

Hearing of a death could take 2 ms. An election is three store calls in a row, about 36 ms, and the first commit is one more. So a route could write again after about **50 ms**.
The three rounds of fetches fit beside the election. The replays take 0.75 ms a route, or 25 ms of each heir's core, and fit there too only if that core is free. At the peak half of it is.

## Where the time goes

These ran in turn on one 32-core AMD EPYC VM, with a line of output at each step. All runs were valid, and every answer was right. Before is `65479b97`.

    mayfly bench --routes 2000 --rate 40000 --lifetime 10m --random-kills 0 --warmup 4s --scenario kill-leader --duration 4s --repeat 4

Times are in ms from the signal, for half, 90% and the last of the routes, in each of two runs. That scenario always takes the busiest route. The workers that it killed led 41 to 266 routes before, and 10 to 191 after, **which flatters the new code.**

| | before | before | after | after | waiting for |
|---|---|---|---|---|---|
| the followers know | 42, 47, 48 | 44, 74, 74 | 46, 54, 54 | 46, 51, 51 | the process's end |
| a leader | 105, 151, 153 | 107, 132, 133 | 114, 135, 136 | 131, 143, 161 | three store calls, and six turns |
| its manifest | 136, 208, 313 | 145, 180, 304 | 66, 91, 155 | 63, 82, 153 | one store call |
| its log applied | 199, 398, 631 | 206, 349, 781 | 125, 203, 324 | 133, 162, 285 | the core, and two rounds of fetches |
| its first answer | 229, 433, 631 | 232, 365, 781 | 164, 209, 324 | 166, 202, 289 | the commit |
| processor for each route, µs: replay, looking ahead | 799, 575 | 808, 577 | 756, 92 | 745, 164 | |
| cores before the first kill | 16.4 | 16.8 | 16.9 | 16.9 | |

The calm peak took 16.3 to 16.9 cores in four runs before, and 15.6 to 16.9 in four after. The kills of like size, 149 to 191 routes, were three before and four after:

| | before | after |
|---|---|---|
| longest gap, ms | 342, 409, 407 | 318, 354, 275, 325 |
| write p99 over 4 s | 88, 112, 100 | 40, 41, 42, 69 |
| the dead worker's writes over 80 ms | 1,548, 1,576, 613 | 555, 598, 1,148, 1,623 |
| other routes' | 361, 1,013, 2,265 | 0, 1, 2, 38 |

| three in one run | target | before | after |
|---|---|---|---|
| `pause-leader`: longest gap, ms | 700 | 722, 907, 927 | 576, **829**, 592 |
| `storm`: longest gap | 700 | 461, 1,428, 910 | **1,208, 1,166, 1,058** |
| `storm`: p99 is normal after, s | 3 | 3, 3, 2 | 2, 2, 2 |

The storms draw their victims. By their late elections, two before and all three after took a crew's majority. The pause that missed was of a worker that led 184 routes.
With one route of 200 MB among 200, at 1,500 writes a second on crowded cores, four storms left gaps of 142 to 320 ms. That was not run at the peak.

## Each change by itself

Only two were timed apart, in one run each.

- **Without opening the state at the campaign,** first answers came at 145, 174 and 253 ms, which is no worse, though those workers led only 17 to 155 routes. The election then took 42 ms from the candidacy, for 61 to 82: replays lengthen the turns that votes pass through.
  It is kept for storms, where half the survivors' manifests are in at 75 ms, for 161, and the last at 245, for 1,291. **For a single death it has not been shown to gain.**
- **With slices of 25 ms,** they came at 165, 209 and 297 ms, and other routes had 0 to 315 writes over 80 ms. So most of the gain is from the line of its own, and from looking ahead less. [Short slices alone](a-cheaper-worker.md) had lost before.

## What stands in the way

- **A process takes 35 to 45 ms to end,** probably while the kernel frees its 230 MB. A launcher could announce its own kills at the signal, but that would only soften the injected fault.
- **A crew that loses its majority cannot write in 0.7 s.** Its successors start after 390 to 490 ms, and each has 12 to 69 MB of records to read at 75 MB/s. A node would have to vote and append before it has read its log, or crews be smaller.
- **A pause takes 420 ms to judge.** A shorter probe would take hiccups for deaths.
- **An heir that is kept warm was not built.** By arithmetic it costs a third of a core or more, and twice the cache, all day. It would save only the time between the election and the applied log, now about 10 ms for half of the routes and up to 190 for the last.
