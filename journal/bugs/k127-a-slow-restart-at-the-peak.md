# K127. A restart of everything at the peak once took 10.5 s

**Found by** the benchmark, in one invalid run at `272ebd6e`.

**It has not come again, and its cause is unknown.** Six runs of `6a125c19` took 2.8 to 4.9 s, and six of later code 3.3 to 4.0: see [the manual](../measurements/figures-up-to-0.3.0.md#what-the-present-code-takes) and [the earlier runs](../measurements/what-the-fixes-cost.md).
All were invalid, since the generator falls behind while the cluster restarts. Twelve runs do not rule out a rare case. Nothing was fixed then.

**Later,** [BJ1](bj1-a-power-cut-at-the-peak.md) was probably the same, and the ID now stands for what is left of that: a rejoin waits until the slowest worker has read its log.

**Test.** `sim.TestARestartWaitsForNoSlowWorkersLogs` is expected to fail. One worker of five has a quarter of the bandwidth. With 30 sets of dice, 17 to 36 of 96 routes were late after a power cut, and none if only the workers died.
With an eighth the keeper at times moved that worker, and the routes were in time.
