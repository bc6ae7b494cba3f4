# Z36. `mayfly log` jumped over a trim, and ended well

**Showed.** Without `--from`, a log that was trimmed while it was being listed came out as 1, 2, 7, 8, 9, with a note on standard error and the exit status 0.

**Found by** an independent tester, as a lead, and then a test.

**Cause.** The command starts again where the log now starts, which was meant for a trim before the first entry.

**Fix.** It does so only if it has listed nothing. Otherwise it fails, and names the `--from` to go on with.

**Cost.** A listing that is slower than the trimming fails.

**Test.** `cli.TestLogStartsAfterATrimAndNeverJumpsOverOne`, which failed without the fix.
