# K106. Old seeds went on selling during a restore

**Found by** a model that read the manual. In a test, two machines were restored, the other three sold a seat before their turn, and the new cluster sold it again.

**Cause.** Old seeds stopped only once most seeds were restored. They could not stop sooner, since a trial may run on two of their machines.

**Fix.** A restored machine says which cluster's folder it has replaced, by [its landmark](../decisions/landmark.md). A trial's folder is at another path, and replaces none. Each machine of that cluster stops when it next asks that seed, which takes up to five seconds.
Nothing is saved, so the old cluster goes on once that seed is stopped or emptied. A restore needs every seed, so it cannot be finished without that one.

**Cost.** One seed that is restored by mistake stops the whole cluster until it is mended. The log says how.

**What is left.** A backup is restored on other machines or in other folders, and founded. It is meant for customers; or it is a trial, beside which the original must serve. Only the operator knows. Without landmarks, every restore looks so.
A restore could ask the operator which it is, and then have the old seeds retire. That has not been tried: it would need a way for one cluster to stop another, and a slip in a trial would stop the original.

**Tests.** `e2e.TestOldSeedsSellNothingOnceARestoreHasBegun` and `instance.TestAClusterStopsWhileASeedIsRestoredInItsPlace`. `instance.TestARestoreOnOtherMachinesStopsTheOldCluster` is expected to fail.
