# TJ3. A watch missed its comments while reads were slow

**Found by** a model tester, on real processes. With store calls of 0.5 s and a busy sailing, a watched booking was silent for 4 to 6 s, and not 3.

**Cause.** One goroutine both read the view and sent the comments. A comment waited for the read, and then lost its turn to the next half the time.

**Fix.** Comments go on during a read.

**Cost.** A goroutine for each read of a view.

**Test.** `gateway.TestAWatchShowsLifeDuringSlowReads`.
