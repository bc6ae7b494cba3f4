# BG2. Two empty listings made a pruning erase a backup that the latest needs

**Found by** a model tester, who answered two listings with `200 OK` and no XML.

**Showed.** `backups prune` succeeded, and the only backup that was left did not restore.

**Cause.** The SDK takes such an answer for an empty folder. A backup counted only if a listing showed it, and a pruning listed once to see what is needed, and again to see what goes.

**Fix.** Such an answer fails its try, as in [BG4](bg4-an-empty-200-crashed-the-backups.md). The index says which backups there are. One that a listing lacks is left out only if the server says that its manifest is missing. One list serves both steps.

**Cost.** One GET for each backup that was deleted by hand.

**Test.** `backup.TestNoListingMakesAPruningRemoveWhatIsNeeded`.
