# K106. Old seeds went on selling during a restore

**Found by** a model that read the manual. In a test, two machines were restored, the other three sold a seat before their turn, and the new cluster sold it again.

**Cause.** Old seeds stopped only once most seeds were restored. They could not stop sooner, since a trial may run on two of their machines.

**Fix.** A restored machine says which cluster's folder it has replaced, by [its landmark](../decisions/landmark.md). A trial's folder is at another path, and replaces none. Each machine of that cluster stops when it next asks that seed, which takes up to five seconds.
Nothing is saved, so the old cluster goes on once that seed is stopped or emptied. A restore needs every seed, so it cannot be finished without that one.

**Cost.** One seed that is restored by mistake stops the whole cluster until it is mended. The log says how.

**On other machines** a restore looked like a trial, beside which the original must serve. Only the operator knows which it is, so `init` now asks the machines that had the backup's shards.
It refuses while one runs the old cluster or another restore of it, unless it is told `--trial`. One that is silent or cannot be understood needs `--replace`, as the operator's word that it is off.
A refused connection counted as an answer, until [K201](k201-init-missed-the-old-cluster.md) showed what that lets through.
A machine with one of the new cluster's shards is not asked, since nothing is served until it has been restored. At first it was, and one that a second restore had left out then held up the founding for ever.
The answer has no instance, so it lets nobody in. No cluster stops another, and so a slip in a trial cannot stop the original.

**On a single machine** nobody was asked at first, since the manual's trial and a real restore were one command. [A model tester](../measurements/witnesses-independent-check.md) called that a choice, and no proof.
Its first `up` now makes the same check, with the `--trial` or `--replace` that `restore` or `init --data` has left in its card. The check is at the founding, so a folder can still be filled before the old cluster is stopped.
Such a machine has a new secret as a rule, so the old ones refuse its question, and count as silent.

**A single old machine** listens on loopback, at ports that change with each start, so no backup can name them. On the founding's own host, its landmark leads to its folder, even under a new name, and the folder's lock shows that `up` runs.
That works for 0.3.0 too, which a path in the backup would not. A single machine's trial says so in its card, and holds up no real restore.
A later reading found [three gaps](we1-a-restore-missed-its-kin.md). A founding now [needs evidence or the operator's word](../decisions/founding-needs-evidence.md).
The first proof below claimed too much: in [four cases](cf1-a-name-passed-for-an-old-machine.md) the machines' bytes did differ, and the founding did not look at them.

**What is left has no fix.** Each case is one of a pair of runs that look alike to the process which would have to refuse.

| case | run A, which must serve | run B |
|---|---|---|
| The old cluster starts after the founding | Its power is cut, and comes back. Nobody has restored it. | Meanwhile a backup was restored elsewhere, on the operator's word that it was off. It was off, so its disks are the same. No packet of the new cluster has reached it yet. |
| The operator's word is false | The old machines are gone, and the operator says so. | They sell, where no call of the founding reaches them. |
| The family lives on, unknown to every landmark | The old machines are stopped, and restored by the manual's steps, perhaps on new volumes. Each answers, and its landmark names only the others. | Before that, a backup, a copy of their folders or their old volumes were started elsewhere. Or the cluster moved on after their landmarks were last written. Or these machines are clones, landmarks and all, in a network with the same names. They have the same bytes as in A, and all that they name answer as in A. |

In the first, the new cluster could go on calling the old hosts. That shortens B where there is a path, and closes nothing: A must serve within five seconds, and a call can take longer. It would also let a trial that lacked `--trial` stop the real cluster. We did not build it.
A trial that is itself restored, and then given customers, is of the second kind: the word was `--trial`.
The third could be refused by asking for the operator's word at every restore, which only makes it the second.
Only something that both clusters must ask before each sale would tell the runs apart, and a cluster whose machines are all well must serve without any other.

**Tests.** `e2e.TestOldSeedsSellNothingOnceARestoreHasBegun`, `e2e.TestARestoreOnOtherMachinesWaitsUntilTheOldClusterHasStopped`, `e2e.TestARestoreOnOneMachineAsksTheBackupsMachines`, `e2e.TestARestoreNoticesASingleMachineOnItsOwnHost`, `instance.TestAClusterStopsWhileASeedIsRestoredInItsPlace`, `instance.TestARestoreOnOtherMachinesIsNotFoundedBesideTheOldCluster` and `instance.TestATrialIsFoundedBesideTheOldCluster`.
They replace `instance.TestARestoreOnOtherMachinesStopsTheOldCluster`. For what is left, `instance.TestAnOldClusterThatIsStartedAgainSellsNothingBesideItsRestore` and `instance.TestARestoreOnClonesOfTheOldMachinesIsNotFoundedBesideThem` are expected to fail.
