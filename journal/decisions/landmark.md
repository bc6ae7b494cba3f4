# A landmark outside the data folder

**Problem.** All that a machine knew was in its data folder. So a reverted volume looked like a power cut ([N1](../bugs/n1-all-who-knew-went-back.md)), a missing one like the first day ([K105](../bugs/k105-init-without-the-volumes.md)),
a restore like a trial ([K106](../bugs/k106-old-seeds-sold-during-a-restore.md)), and a copy like its original ([K107](../bugs/k107-a-copy-at-the-same-path.md)). A model tester sold a seat twice by the first of these, on real processes.

**Choice.** `up` keeps [a landmark](../../internal/daemon/datadir/landmark.go) for each path in its user's state directory.

| option | outcome |
|---|---|
| One counter, and `up` refuses a folder that is behind it | Not built. One reverted machine of five must catch up with no operator. |
| Copies of the folder's counts and steps | Chosen. The machine is simply a witness that has not gone back, so no rule is new: a minority refills, a majority waits, and the newer folder can be put back. |
| Answers wait for the copy's sync | Not built. Each write would take a second sync, and a home directory that is full or hangs would stop the shards. |
| `init` and `restore` write the landmark too | Not built. They often run in another environment than the service. They leave their word in the folder, and `up` compares. |

**Cost.** One more small file is synced each second, and each step is written once more, unsynced. Neither is waited for, and neither has been measured. The landmarks of deleted folders stay, at about 20 KB each.

A start does read the landmark, and waits if the state directory hangs. To go on without it after a time would let a reverted folder in.

**What is left.** A machine with no landmark, or whose landmark goes back too, is as before. So is a revert by under about two seconds, together with a power cut that takes the unsynced steps.
