# PR3. `backup --every` died or stood still with the reader of its output

**Found** by a model tester. It died of SIGPIPE or SIGHUP without a word, and took no more backups once a stalled reader's pipe was full.

**Cause.** Only `up` had been made fit to run as a service.

**Fix.** `--every` uses the same handling of signals, and the same output that never waits for long.

**Cost.** Lines are dropped while their reader is far behind.

**Test.** `e2e.TestBackupsNeedNobodyToWatchOverThem`.
