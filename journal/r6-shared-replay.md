# R6. A worker with many nodes took over five seconds to serve them all

**Showed.** One worker with 667 groups of one node, each with some 250 KB of log, took 6.5 to 8.5 s after a kill.

**Cause.** Each group bounded its own log, and one loop replays them all, over one link.

**Fix.** A worker's nodes share two seconds of replay and 96 MB of log. A leader asks for a snapshot once its group has used its share
([apply.go](../internal/node/apply.go)).

**Cost.** More snapshots on workers with many nodes. With 667 nodes of five-node groups, one is due after 15 ms of commands or 147 KB of log. Up to 20
such nodes nothing changes.

**Test.** `sim.TestASharedWorkerHasAShortReplay`, for the time. The share of bytes has no test.
