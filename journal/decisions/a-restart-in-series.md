# What a restart does in series

## The problem

After 66 real machines lost their power at the peak, routes took 8 to 9 s ([BJ1](../bugs/bj1-a-power-cut-at-the-peak.md)). Five are promised.

[The trace](../measurements/power-cut-trace.patch) has every process note the time of each step. It also has a script that runs 15 to 24 machines in namespaces, 4 ms apart, and cuts their power under load.
With 333 routes on five shared cores, the last route wrote after 3.7 to 9 s. Those cores were 80 to 90% busy, so the runs showed which steps wait, and ranked little.

## Where the time goes

This is one cut of the 66 real machines at the peak, at `5edfa3ae`, which has the first five changes below. It also has six crews for 15, and a quicker census. Times are seconds from the first `up`.

| | half | nine in ten | the last | what it waits for |
|---|--:|--:|--:|---|
| `up` has started | 0.19 | 0.29 | 0.40 | the test |
| the machine has joined | 0.92 | 0.94 | 0.97 | the seeds listen for outsiders for 0.6 s |
| the shard has counted | 1.47 | 1.56 | 1.57 | its disk, a verdict and two counts |
| the worker runs | 1.81 | 2.03 | 2.08 | the cold start |
| the catalog answers | | | 3.02 | its own rejoin and election, beside the routes' reads |
| the log is read | 2.63 | 3.34 | 4.14 | the shards and the links |
| the record has rejoined | 3.66 | 4.24 | 4.88 | the catalog, and the slowest of its route's five workers |
| the route has a leader | 3.98 | 4.69 | 5.57 | votes |
| it has answered | 4.26 | 4.97 | 5.67 | a replay |

**The last routes were last because of one worker.** The quickest read its 333 logs in 0.5 s, and the slowest in 2.0. No record is trusted after a power cut, so each rejoin needs a new term in all five.
Their elections then took up to 0.75 s, probably in turns that were full of the other routes' backlog. We had guessed that canvasses were the cost, but they took 10 to 80 ms, and were never spaced by more than 16.

## What each change gained

| change | gain by itself |
|---|---|
| A new keeper does not stand back | Launches came at 3.0 to 3.2 s in the cuts in which keepers stood back, and at 1.6 to 2.3 in the others. |
| It calls no roll for a slot that no launcher runs | 0.3 s in the keeper's test, when the list of routes is late. |
| The first seed tells every machine, and a shard is judged again sooner | The last machine joined 20 to 40 ms after the median, for 20 to 75. With starts spread over 1.4 s, nothing showed. |
| A crowded worker's bids back off | Not timed apart. A claim that takes a second is sent twice, where it was sent five times. |
| A whole record waits 0.1 s for the catalog, not 0.9 | Simulated means of 40 seeds: 1.12 s for 1.15 with the usual store, 1.54 for 1.81 with calls of 45 ms, and 2.46 for 3.13 with calls of 120 ms. Above 64 machines no record is whole. |
| Pages leave from one buffer | Three workers read 110 MB from one shard in 346, 301 and 286 ms, for 449, 475 and 542. With a cold cache it was 501 and 650, for 631 and 786. The shard allocated 240 MB, for 720. |
| The copies of the catalog are asked again sooner | Not timed apart. It takes up to 0.35 s of sleeps away. |

`restart-all` with one crew on five cores did not change: 2.9, 2.7 and 2.7 s, for 3.1, 2.7 and 2.0.

## What lost

| tried | what happened |
|---|---|
| A rejoin waits a little before it reads the new term back | 1.15, 1.77 and 3.09 s simulated, for 1.13, 1.81 and 3.11. The simulator holds no answer after a call has taken effect, so it may understate the gain. |
| A rejoin looks for streaks every 30 ms until most records have answered | 2.91 s simulated, for 2.51. Probably two records went ahead, and the rest ended their term. |
| A new shard begins a look, a census and a canvass before its first call: `NewLease` starts with a `Demand` of one critical call | With two of 15 machines dead, 5.3, 5.1, 4.8, 4.6, 5.5 and 5.1 s, for 5.3, 5.5, 4.6, 6.5, 5.4 and 6.0. That may be a gain, but the witnesses' guards were not run with it. |

## What stands in the way

- **The slowest worker's logs.** A node could store the new term from its record's head, right after its claim. On the real machines the last claim came 1.3 s before the last log. That needs a write that does not rest on the log, and a new argument.
- **Dead machines ([BH3](../bugs/bh3-late-beside-dead-machines.md)).** Each step gives them its own time.
- **A441** is untouched.
