# L24. With the first fixes for L21 and O11, a slow program did not come to run on a machine that it filled

**Showed.** With five routes, `--max-workers 30` and a program that sleeps for 11 s first, `up` was not ready in 70 s. Before, it was after 40 s.

**Found by:** not recorded.

**Cause.** We found two by reading, and did not run them apart. [L21](l21-hung-workers-keep-their-places.md)'s trials, which are never spared, counted towards the capacity and as the oldest of their slots.
And duplicates that had yet to start passed for [O11](o11-no-room-for-all.md)'s shortage, for which a keeper gives up workers.

**Fix.** A trial that has yet to start counts for neither. A launcher says that it is full only if all its workers have started.

**Cost.** The start is still some ten seconds later than before L21's fix. A launcher that has a hung worker reports no shortage until that is killed.

**Test.** `launcher.TestATrialTakesNoPlaceFromASlowProgram`, `launcher.TestAFullLauncherSaysSo`.
