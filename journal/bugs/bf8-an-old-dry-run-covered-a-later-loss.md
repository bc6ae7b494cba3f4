# BF8 and K217. `accept-loss --yes` accepted a loss that was never shown

**Found by** a model tester, on real processes. A loss was shown and mended, and the route sold on. At a later loss `--yes` gave up a new sale at once (BF8). It did the same wherever the cluster knew of no dry run (K217).

**Cause.** What was shown was kept by group, and covered any log that was no shorter. [TP1](tp1-yes-accepts-unshown-losses.md) had left an exception for a cluster that never had a dry run.

**Fix.** What was shown now has the boots of the route's shards, and the term of its best log. No disk comes or goes without a new boot, and no route goes on without a new term. To forget it when the route is seen to serve would not do, since this `up` need not be looking.
The exception is gone, and with it the file `losses-shown` and the calls that spread it.

**Cost.** A script that gives only `--yes` must give it twice, or make a dry run first. So must an operator who restarts one of the route's shards between the two commands. A silent one may be started, if the others show the loss by themselves.

**Tests.** `admin.TestADryRunOfAMendedLossCoversNoLaterOne`, `admin.TestNoLossIsAcceptedWithoutADryRun` and `e2e.TestARestartLetsNoUnshownLossBeAccepted`. They replace the two tests of the file.
