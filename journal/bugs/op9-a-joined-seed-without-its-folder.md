# OP9. A restore in place leads nowhere if a joined seed has lost its folder

**Found by** a model tester, on real processes. Three seeds lost their folders, and one had come by `--join`. On that one both `restore --in-place` and `up --join` failed, and `init` would not do without it.

**Cause.** With no list of machines and no file, `RestoreInPlace` takes the machine for a lone one. A restored seed answers no join until the founding.

**Fix.** `restore --in-place --cluster-id` takes a folder that has nothing left, and notes only its origin. A machine that has been restored in place answers `--join` before the founding, and such a folder takes the list of machines from it.
We did not let `up --join` alone do that. A seed whose volume is merely unmounted would then join empty, and its disk would be refused for ever.

**Cost.** On a single machine whose volume is not mounted, that command now succeeds and says that the folder is empty. Its `up` still refuses.

**Test.** `e2e.TestAJoinedSeedThatHasLostItsFolderIsRestoredInPlace`, which now goes on until the new cluster serves.
