# Z40. The nodes of a worker did not share the bound on what a replay fetches

**Showed.** Twenty groups of one node shared a worker. Each took 140 writes with answers of 200 KB, and one retry of each. When the worker was killed,
every group had written again after 5.7 to 9.8 s. With 45 groups of three nodes, and all three workers killed, it took 6.7 s. Nothing was lost.

**Found by** an independent tester, on real processes.

**Cause.** A hole in the fixes for [Z13](z13-retries-escape-the-bounds.md), [R3](r3-unbounded-replay.md) and [R6](r6-shared-replay.md). A worker's nodes shared the time of a
replay and the bytes of log, but each group could read 32 MB between snapshots. The new worker fetched 20 times 28 MB over one link.

**Fix.** The groups that a worker leads share 96 MB of reads too, which is 1.3 s at the usual bandwidth ([apply.go](../../internal/node/apply.go)). No format changes, and no
outcome depends on when a snapshot is made. Like the share of time, this one assumes that a worker leads its fair part of its groups. One that leads
all its groups of five may fetch five times as much. A log that an older leader wrote can still be slow to replay.

**Cost.** More snapshots for machines that read much, on workers with over three nodes for each node of a group. With 667 nodes of five-node groups, one is due after 755 KB of
blocks. The main job does not get that far, since its 75 KB of log come first. We ran `mayfly bench --zipf 0` on one to ten routes, with a build that
took the shares of 667 nodes and logged each flush, once for each figure. The routes were busier than the main job's, which we did not run itself.

| | writes a snapshot, before | after | the most that one had read, after |
|---|--:|--:|--:|
| light traffic | 403 | 402 | 104 KB |
| heavy traffic | 348 | 358 | 172 KB |
| light, `--past 20MB` | 346 | 331 | 526 KB |
| light, `--past 200MB --details 1000` | not run | 177 | 374 KB |

None reached the share, so the differences are noise. Large routes with short bookings come nearest, and may pass it. With 667 groups of one node the share is 151 KB, so routes
of 20 MB would by these figures make about twice as many snapshots.

**Test.** `sim.TestASharedWorkerFetchesLittleForItsReplays`. With the tester's script, the twenty groups now took 0.4 and 0.4 s. The 45 took 3.2 and 3.8 s,
where the tester's control without retries had taken 2.6 and 4.2.
