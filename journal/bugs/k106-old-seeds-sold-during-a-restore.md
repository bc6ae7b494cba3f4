# K106. Old seeds went on selling during a restore

**Found by** a model that read the manual. In a test, two machines were restored, the other three sold a seat before their turn, and the new cluster sold it again.

**Cause.** Old seeds stopped only once most seeds were restored. They could not stop sooner, since a trial may run on two of their machines.

**Fix.** A restored machine says which cluster's folder it has replaced, by [its landmark](../decisions/landmark.md). A trial's folder is at another path, and replaces none. Each machine of that cluster stops when it next asks that seed, which takes up to five seconds.
Nothing is saved, so the old cluster goes on once that seed is stopped or emptied. A restore needs every seed, so it cannot be finished without that one.

**Cost.** One seed that is restored by mistake stops the whole cluster until it is mended. The log says how.

**On other machines** a restore looked like a trial, beside which the original must serve. Only the operator knows which it is, so `init` now asks the machines that had the backup's shards.
It refuses while one runs the old cluster or another restore of it, unless it is told `--trial`. One that is silent or cannot be understood needs `--replace`, as the operator's word that it is off.
A refused connection counts as an answer: to demand the word there too would have every restore give it, by habit.
A machine with one of the new cluster's shards is not asked, since nothing is served until it has been restored. At first it was, and one that a second restore had left out then held up the founding for ever.
The answer has no instance, so it lets nobody in. No cluster stops another, and so a slip in a trial cannot stop the original.

**What is left.** An old cluster that is started after the founding sees just what it would after a power cut, and must serve. The new one could go on calling it, but may never reach it.
A restore onto a single machine is the manual's trial, and a single machine listens only on loopback, so neither is asked about. A backup of 0.3.0 has no base port, and the new cluster's is assumed.

**Tests.** `e2e.TestOldSeedsSellNothingOnceARestoreHasBegun`, `e2e.TestARestoreOnOtherMachinesWaitsUntilTheOldClusterHasStopped`, `instance.TestAClusterStopsWhileASeedIsRestoredInItsPlace`, `instance.TestARestoreOnOtherMachinesIsNotFoundedBesideTheOldCluster` and `instance.TestATrialIsFoundedBesideTheOldCluster`.
They replace `instance.TestARestoreOnOtherMachinesStopsTheOldCluster`. For what is left, `instance.TestAnOldClusterThatIsStartedAgainSellsNothingBesideItsRestore` is expected to fail.
