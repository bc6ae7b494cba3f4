# CC3. `init` founded a cluster while machines were still being restored

**Found by** two model testers, on real processes. The command of a `restore --all` was lost, and the seeds' logs asked for `init`. That succeeded. A machine that was still restoring then ended with "this machine is being restored", and came back empty.

**Cause.** A founding compared only the seeds' origins. And a busy machine that heard of a cluster took that for a fatal error.

**Fix.** `init` refuses while a machine is being restored, or one with shards waits without the backup. A busy machine that it has not heard goes on, and joins afterwards.

**Cost.** A machine with shards that is meant to start empty must be off during the founding.

**Test.** `instance.TestNoClusterIsFoundedWhileAMachineIsBeingRestored`.
