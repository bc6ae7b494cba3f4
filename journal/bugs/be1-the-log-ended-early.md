# BE1, BE6, BE12. Readers guessed where the log ends, and whether it had gone back

**Showed.** `mayfly log` printed 4 of 44 entries, and exited with 0 (BE1). `mayfly log --follow` said that a log had gone back when it had not (BE6), and got `log_trimmed` though it had every entry (BE12). Each took a journey's refused legs.

**Found by** a model tester, on real processes.

**Cause.** Since journeys, the log leaves some decisions out. `trail` inferred three things from the entries that it saw: the end from a page with nothing new, its own place from the last event, and the log's identity from an entry just before its start.

**Fix.** Pages and streams say all three: see [the decision](../decisions/readers-are-told.md). The code that guessed is gone, and with it the corners of Z19, Z74 and A50.

**Cost.** One small call more for each page after the first. A reader that has yielded nothing, or whose last entry is trimmed, now stops at a restore or an accepted loss that undid none of its entries. The Go client needs a gateway of this release for the log.

**Test.** `trail.TestAnExportEndsWhereTheLogDid`, `trail.TestAFollowerSkipsNothingInSilence` and `gateway.TestAStreamSaysHowFarItHasRead`. With the old rule for the end put back, `sim.TestSeedsWithReaders` finds it by random seeds.
