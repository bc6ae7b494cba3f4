# QK2. A clone of a machine took its original's place at the first chance

**Showed.** A joined machine's volume was cloned block by block, and started at another address with the same command. It was refused, since its original ran. Started again while that was cut off, it took its name and its shard, and the original was refused from then on.
The clone's disk was found to be behind and was refilled, so no write was lost. But a service manager goes on starting such a clone, which then wins at the original's next restart.

**Found by** a model tester, on loop devices, before any release had it.

**Cause.** A clone has its original's path, inode and time of birth, and the one thing that gave it away was forgotten at once.

**Fix.** A folder that is refused because its machine answers gets the file `double`, and takes no new name until an operator deletes that.
A clone that is first started while its original is silent still takes its place. That is how a volume is moved.

**Test.** `daemon.TestOnlyTheFolderItselfTakesANewName`, with a guard, and `e2e.TestAJoinedMachineReturnsUnderANewName`.
