# WE1, WE2 and WE3. A restore was founded beside a cluster that it could have found

**Found by** a model tester, who tried to break the proofs of [K106](k106-old-seeds-sold-during-a-restore.md). In each case two clusters on one host sold the same seat, and the founding had neither `--trial` nor `--replace`.

| | showed | cause | fix |
|---|---|---|---|
| WE1 | Monday's backup was restored beside a restore of a restore. So was a trial's backup, beside the original. | A cluster knew only its own ID and its origin's. | A restored cluster's ID ends in the last eight characters of its origin's, and a founding refuses beside any of that family. |
| WE2 | Two single machines of one backup were started at once. One time in three, both were founded. | Each looked before the other had a landmark. | A lock among the landmarks, for each family, is held from the look until the landmark is there. The second `up` is refused. |
| WE3 | The original ran with the `XDG_STATE_HOME` of the systemd unit, and the restore from its user's shell. | Only the founding's own landmarks were searched. | A single machine's backup says where it keeps its landmark, and that place is searched too. |

**Why in the ID.** A field for the first ancestor would have had to pass through every card, backup and joining machine, and the ID already does. Sixty random bits still tell a family's clusters apart, and forty the families.
A restore by 0.3.0 began a new family, so across one of those only the cluster and its origin are matched. A backup of 0.3.0 names no landmark.

**Tests.** `e2e.TestARestoreNoticesItsWholeFamilyOnItsOwnHost` and `instance.TestARestoreIsNotFoundedBesideARestoreOfARestore`.
