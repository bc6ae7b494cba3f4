# VP4. A joined machine could not change its address

**Showed.** A pod joined with the defaults, and returned with its volume at another address. `up` ended with "cannot assign requested address", and refused any other `--machine`. A join through a load balancer failed likewise.

**Found by** a model tester, from what other systems' operators have met.

**Cause.** Its lasting name was the address that the contact had seen.

**Fix.** A machine names itself: by its host name if that leads the contact to it, and otherwise by the address from which it reaches the contact's own port. It takes a new name with `--machine`, or by itself if its name is an address that it has lost.
That goes the way of an admission, so a seed calls it back first, and the catalog makes the change that a cluster file's edit would. Most seeds must have stopped hearing the old name, and the folder must be the very one, by its path, inode and time of birth. The folder keeps its old name until the seeds agree.

To rename before the machine listens would have been shorter, but a mistyped name would then have changed the cluster.
It needs the catalog. So machines that are known by addresses cannot all move in one full stop, except by a cluster file. As after a file's rename, seeds that have gone back to before it do not take an outsider's newer list.

**Test.** `e2e.TestAJoinedMachineReturnsUnderANewName` and `daemon.TestOnlyTheFolderItselfTakesANewName`, each with a guard.
