# C17. With C7's fix, a worker program that took over ten seconds to start never ran

**Showed.** With a program that sleeps for 11 s and then runs `mayfly-worker`, `up` was not ready in 45 s. At `52f117e` it was ready after 24 s.

**Found by:** not recorded.

**Cause.** [C7's fix](c7-workers-pile-up.md) killed every worker that had not read its payload in 10 s. A slow program looks the same as one that hangs.

**Fix.** The launcher spares the oldest such worker of each slot. The same cluster was then ready after 25 s.

**Cost.** A program that hangs leaves one process for each slot on each machine, until it is mended. At first those could fill a launcher for their whole lives, which was [L21](l21-hung-workers-keep-their-places.md).

**Test.** `launcher.TestAProgramThatStartsSlowlyComesToRun`. C7's test now has a third worker, the oldest, and demands that it alone is left. `TestAMendedProgramGetsEveryPlace` demands that it goes too.
