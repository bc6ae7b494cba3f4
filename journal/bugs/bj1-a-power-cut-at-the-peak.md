# BJ1. After a power cut at the peak, routes took 8 to 9 s

**Fixed in part.** K127 was probably the same.

**Found by** a model tester, on 66 real machines under the peak's load.

**Showed.** Every machine lost its power, and was started 4 to 5 s later. The last routes wrote 8 to 9 s after that.

**Cause.** No one step was slow. [A trace](../decisions/a-restart-in-series.md) on one host showed these, one after another:

- A keeper that listened before the launchers did took that for a partition. It stood back for a second, and then called the roll again.
- Machines asked the seeds less often the longer they had waited, and each shard waited for the last of them.
- Each node repeated its bid every 0.2 s, which kept a slow shard slow. One run had 46,000 late calls for 1,665 nodes, and did not recover in 9 s.
- Records on disks that were proved whole waited 0.9 s for a catalog that was itself rejoining.
- A shard copied its line of answers again every few pages, while its workers read their logs.

**Fix.** A new keeper [keeps its buckets](../../internal/keeper/restart.go) until it has heard a worker, and believes the launchers' lists. The seed that starts the cluster [tells every machine](../../internal/daemon/instance/start.go).
A crowded worker's bids back off. A whole record waits 0.1 s for the catalog. [Pages leave from one buffer](../../internal/shard/pages.go).

**Cost.** One more call to each machine at a start. A crowded worker's second lost bid is repeated after 0.6 s, and its third after 1.5 s. A keeper that starts inside a partition does not resign, so others take its crews by covering for it.

**Left.** On the real machines, before the last of those changes, nine routes in ten wrote within 5.0 s and the last after 5.7 s. A rejoin needs all five workers to have read their logs. That is [O7](a402-a-restart-reads-whole-logs.md).

**Tests.** `keeper.TestANewKeeperLaunchesAsSoonAsTheMachinesHaveBooted`, `TestANewKeeperCallsNoRollForSlotsThatNoLauncherRuns`, `TestANewKeeperThatWasCutOffWaitsForTheWorkersThatLaunchersShow`;
`instance.TestTheSeedThatStartsTheClusterEndsEveryMachinesWait`; `sim.TestRoutesOnWholeDisksRestartBesideTheCatalog`; `shard.TestALongLineOfPagesLeavesFromFewBuffers`. The bids' back-off has none.
