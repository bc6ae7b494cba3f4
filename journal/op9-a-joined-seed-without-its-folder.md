# OP9. A restore in place leads nowhere if a joined seed has lost its folder

**Found by** a model tester, on real processes. Three seeds lost their folders, and one had come by `--join`. On that one both `restore --in-place` and `up --join` failed, and `init` would not do without it.

**Cause.** With no list of machines and no file, `RestoreInPlace` takes the machine for a lone one. A restored seed answers no join until the founding.

**Not yet fixed.** `e2e.TestAJoinedSeedThatHasLostItsFolderIsRestoredInPlace`, expected to fail.

**Test.** A waiting seed could answer a machine that is on its list, and `restore` could take `--join`.
