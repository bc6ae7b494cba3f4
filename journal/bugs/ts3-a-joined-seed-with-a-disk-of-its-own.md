# TS3. A joined seed that had lost its folder, but not its shard's mount, could not be restored in place

**Found by** a model tester, on real processes. `init` then lacked that seed.

**Cause.** OP9's fix took a machine for a joined one only if it had no shard's folder at all.

**Fix.** It is one if it has none of the folders that a single machine would run. The disks that it has are restored.

**Cost.** A single machine that has lost its first five disks, and is not given `--shards`, is taken for one too. The command says so, and can be repeated.

**Test.** `e2e.TestARestoreInPlaceTakesInJoinedMachinesThatNoSeedRemembers`.
