# CI1. A test's cluster lost its port between a stop and a restart

**Showed** once, in a whole run on crowded cores: `e2e.TestDamageInABucketStopsOnlyItsShard` could not restart its cluster, since "the port is in use".

**Cause.** `spawn` kept a cluster's two ports across `Kill`, but gave them back at `Stop`. Any test that stopped a cluster and restarted it raced with every other socket on the machine.

**Fix.** They are kept for as long as anything refers to the cluster. No test has changed.

**Test.** `spawn.TestAStoppedClusterKeepsItsPorts`.
