# R6. A worker with many nodes took over five seconds to serve them all

**Showed.** One worker with 667 groups of one node, each with some 250 KB of log, took 6.5 to 8.5 s after a kill. This took 5.9 and 7.0 s, on four cores:

    mayfly bench --routes 667 --replicas 1 --nodes-per-worker 667 --rate 14000 --details 600 --reads-per-write 0 \
        --profile light --zipf 0 --warmup 12s --duration 10s --repeat 2 --scenario kill-leader

**Found by** the first search of `52f117e`.

**Cause.** Each group bounded its own log, and one loop replays them all, over one link. And some 300 nodes resigned while they waited their turn, though
they had no peer, and began again.

**Fix.** A worker's nodes share two seconds of replay and 48 MB of log. A leader asks for a snapshot once its group has used its share
([apply.go](../../internal/node/apply.go)). A node with no peer does not resign for want of progress. The same run then took 3.7 and 3.4 s, with one election a route.

**Cost.** More snapshots on workers with many nodes. With 667 nodes of five-node groups, one is due after 15 ms of commands or 75 KB of log.
Up to 20 such nodes nothing changes. In that run the worker took 0.83 cores, against 0.81.

**Test.** `sim.TestASharedWorkerHasAShortReplay`, `sim.TestASharedWorkerHasShortLogs`, `sim.TestALoneNodeDoesNotResignWhileItWaitsForItsState`.
