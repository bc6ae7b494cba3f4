# Keepers spread large workers over all launchers

**Problem.** On [66 real machines](../measurements/sixty-six-machines.md), 30 workers of 333 nodes had 39 launchers of two cores. At nearly every moment one to four of those had under 12% of their time idle, while about a third had no worker.
Each keeper counted only its own workers, and had one crew or none. So it chose as if the launchers were empty.

**A wrong guess.** We first compared round trips, which were only 1 ms longer on a crowded launcher, and left it. But that is the median, and nearly all the long gaps of the next run were in one crew.

**Choice.** A worker of 40 nodes or more is *large*. [Two rules](../../internal/keeper/heavy.go) apply to those, after all that weighs faults and zones:

1. A keeper's regular letter to the others names the launchers of its large workers, and all launchers are compared, where a shortlist of 16 was.
2. Ties go to a *seat*, which follows from the crew's number and the slot. After a power cut all keepers launch at once, before any letter could help.

These are the large workers, of 30, that ran beside another on 39 launchers. It is simulated time, with no zones and with three.

| | at the start | the mean over five lifetimes |
|---|---|---|
| before | 9, 6 | 5.9, 7.1 |
| 1 alone | 15, 15 | 1.2, 1.1 |
| 2 alone | 0, 0 | 4.0, 4.0 |
| both | 0, 0 | 0, 0 |

On the real machines, it took write p99 from 315 and 212 ms to 150 and 163, and the longest gap from 1.8 s to 0.5: [the runs](../measurements/sixty-six-machines.md#what-each-change-gained).

| option | why not |
|---|---|
| Seats alone, and a successor always beside its predecessor | It needs no letter, but each handover would fill that machine. |
| Ask launchers for their workers before each launch | That is a round trip more in every failover. |
| Name every worker | Small ones even out by their number, and the letter would grow with the cluster. |

**Test.** `keeper.TestLargeWorkersShareNoLauncherWhileOthersAreIdle`.
