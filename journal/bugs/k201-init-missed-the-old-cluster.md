# BF1 and K201. A restore was founded beside an old cluster that it had not found

**Found by** a model tester, on real processes. In each case both clusters sold seat 1, and the founding had neither `--trial` nor `--replace`.

| the old cluster | why it was missed |
|---|---|
| had been restored twice (BF1) | Its machines named a cluster that 0.4.0 could not link to the backup. |
| had moved to other machines | The drained ones answered with no cluster. |
| had another `base-port`, which a backup of 0.3.0 lacks | The guessed port refused the connection. |
| was waiting for its seeds after a power cut | A machine named its cluster only while it was in an instance. |

**Cause.** Whatever did not show the old cluster running counted as showing that it had stopped.

**Fix.** [One rule](../decisions/founding-needs-evidence.md): a founding takes the place of every old machine, or has the operator's word. A machine now names the cluster of its folder, and its last seeds, which it also keeps in its landmark. A restore in place is checked likewise.
A second model tester showed BF1 with the real 0.4.0 (CC4). There the operator can truly say that the backup's cluster is off, so any restored cluster on an old machine must be named too.
Single machines that are restored from one backup meet among the origin's landmarks, which closes the last of [WH1](wh1-a-copy-restored-in-place-missed-its-original.md).

**Cost.** A restore on other machines needs `--replace`.

**Tests.** In `instance`: `TestOldMachinesThatAnswerDoNotShowThatTheirClusterHasStopped`, `TestTheWordForAnOriginDoesNotCoverARestoreOnItsMachines`, `TestNothingListeningAtTheOldPortsShowsNothing`, `TestARestoreIsNotFoundedBesideOldMachinesThatWait`, `TestARestoreFollowsTheOldClusterToItsNewMachines`, `TestEachOldMachineMustShowThatItHasLeftTheOrigin` and `TestASingleOldMachineMustBeSeenToHaveStopped`.
Also `daemon.TestALandmarkNamesTheLastSeedsOfItsCluster` and `e2e.TestARestoreOfASingleMachineNeedsALandmarkThatShowsItStopped`.
Tests that restore on other machines now give the word. `spawn` gives it for a single machine that it starts with no place for a landmark.
