# OP6. `backup --every` kept damage to itself for a whole interval

**Found** by a model tester. With `--every 1h`, a damaged series got only "Backed up and checked" for an hour.

**Cause.** Troubles were looked at only between two sleeps.

**Fix.** They are told as they come, and a new flaw brings the next backup at once.

**Cost.** None.

**Test.** `e2e.TestBackupsNeedNobodyToWatchOverThem`.
