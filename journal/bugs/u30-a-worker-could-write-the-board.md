# U30. A worker could write to its launcher's board

The fix for [N5](n5-only-clock.md) caused it.

**Showed.** The check of the promises found that each worker in a cluster had the board open for writing. A worker that tried could write to it. So a faulty state machine could have vouched for a wrong clock to
all the workers of its machine, or ended them and their launcher by cutting the file short. No run showed a worker doing that.

**Found by** the independent check of the promises.

**Cause.** Workers map the board only to read, but they inherited the launcher's own open file.

**Fix.** The launcher [seals](../../internal/platform/launcher/clock.go) the file once it has mapped it. Nothing but that mapping can then change it, however it is opened. The file's mode still reads as writable.

**Cost.** None. A kernel that lacks the seal gets a warning.

**Test.** `launcher.TestAWorkerCannotChangeItsLaunchersWord`.
