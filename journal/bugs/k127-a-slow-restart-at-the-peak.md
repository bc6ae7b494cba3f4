# K127. A restart of everything at the peak once took 10.5 s

**Found by** the benchmark, in one invalid run at `272ebd6e`.

**It has not come again, and its cause is unknown.** Six runs of `6a125c19` took 2.8 to 4.9 s, and six of later code 3.3 to 4.0: see [the manual](../measurements/figures-up-to-0.3.0.md#what-the-present-code-takes) and [the earlier runs](../measurements/what-the-fixes-cost.md).
All were invalid, since the generator falls behind while the cluster restarts. Twelve runs do not rule out a rare case. Nothing was fixed, and no test shows it.
