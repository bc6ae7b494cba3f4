# BD10, BD5 and BL3. Expired holds were walked by every call

**Found by** two model testers.

**Showed.** After 90,000 holds with a `take` had expired on a sailing that was not selling, its refusals got the route's other bookings refused (BD10). After some 250,000 on one route, every search named it as unavailable (BD5, BL3).

**Cause.** Each call walked the lease rows that had ended, and only a write that succeeded stored the result. A search did not count those rows, nor the directory, and so read more than a node allows.

**Fix.** [The decision](../decisions/tidying-expired-holds.md) has the options.

- From the ledger's version 4, a write that has freed 256 rows stores that, even if it is refused.
- On a sailing with more than 256 live rows, one hold in 256 has a timer that does the same when it ends.
- A search counts the rows and the directory towards one budget. A directory of over 4 MiB is read in parts, which the gateway merges.

**Cost.** None for a plain booking. A sleeping route wakes when a rush of holds expires.

**What is left.** Holds from before the upgrade have no timers, so reads walk them until their sailing's next write. Holds that a leap has put off are walked until they end.

**Tests.** In `ledger`: `TestHoldsThatHaveExpiredAreNotWalkedByEveryRead`, `TestARefusedWriteStoresALongSweep`, `TestHoldsThatAreFewOrSoldWakeNoRoute`, `TestASearchCountsTheExpiredHoldsThatItWalks` and `TestASearchReadsALongDirectoryInParts`. And `api.TestASearchMergesThePartsOfALongDirectory`.
