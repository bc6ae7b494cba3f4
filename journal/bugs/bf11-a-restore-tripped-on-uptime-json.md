# BF11. `restore --all` refused a file that the waiting `up` had written

**Found by** a model tester, with `idle-after` and a cluster file of one machine.

**Cause.** Such an `up` notes its uptime even while it waits, and `uptime.json` was not among the files that a restore spares.

**Fix.** It is now. It tells of the machine's boots, so it is as true for the restored cluster. It costs nothing.

**Test.** `backup.TestARestoreSparesTheFilesOfAWaitingUp`.
