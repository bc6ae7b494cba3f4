# K120. No record caught up while the catalog was down

**Fixed for a shard that has only crashed. Open after a restart of its machine.**

**Found by** a model, among the limits that the manual admitted. In the simulator, three shards restarted while the catalog was down, and the route stopped.

**Cause.** A rejoin first asks the catalog whether its group is live, and where its records are. Only that keeps out a disk that was away when its route was deleted, succeeded or moved.

**Fix.** A record that its shard's [streak](l3-restart-beside-a-dead-shard.md#shards-that-crash-on-machines-that-run-on) proves whole was never away. If the catalog has been silent for 0.9 s, it [goes on without](../../internal/node/rejoin/registry.go), as it would have if its shard had not crashed.

**What cannot be fixed.** Take a route on the machines A to E, and a catalog that they cannot reach.

1. D and E die. A, B and C reboot, and later D and E do.
2. All five are switched off. An operator accepts the loss from copies of their disks, and the successor sells a seat. Then they boot.

They hold the same bytes in both, and in the second they would sell the seat again. A trusted majority's word does not do either. Closing reaches one record at a time, so old disks could rejoin behind it, one by one, until they were a majority themselves.

**Cost.** One read in a rejoin that has waited so long.

**Tests.** `sim.TestShardsCrashWhileTheCatalogIsDown`, with a guard. `sim.TestRecordsCatchUpWithoutTheCatalog` is still expected to fail.
