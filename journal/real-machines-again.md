# The faster write path on real machines

Since [the last runs](real-machines.md), a shard answers a frame's parts before it indexes them, and keeps new kinds of file. A write makes fewer round trips, and a restart has fewer waits.
One host cannot answer these questions. They were written down before the runs.

1. **Does the new disk store survive real power cuts?** Five machines lose their unsynced writes under load: one, a majority, and all. Nothing acknowledged may be lost, and with syncs turned off the same test must fail. Every busy route must write within 5 s of the restart. It was 5.7.
2. **Does the peak hold on a real network now?** 42 machines in three zones, default settings, followers, routes with a past, two lifetimes, and two machines slow. The goal is a write p99 of 50 ms, and it was 84. Then every route must write within 2 s of a storm, and 5 s of a zone's loss. It was 3.7 and 7.5.
3. **Does it grow?** Forty machines should carry 3.4 times what ten do, at that p99.
