# YD2. After a leap, many ended holds could stop a sailing's writes

**Found by** a model tester, by reading.

**Cause.** Lease rows that have ended are as a rule left where they are. Those behind a hold that a leap has put off must be deleted, and the sailing's next write deleted each. With 18,000 to 39,000 of them, by the length of the sailing's name, that is more than a command may write. So every write that would have succeeded failed, a sale and a cancellation too, until the earlier hold had ended.

**Fix.** Each run of them is deleted as one range. `ledgertest` now has the limit on what a command writes.

**That was not all.** The cost was then by the runs. Some 9,000 holds that were put off, each with an ended one between it and the next, still reached the limit.
From the ledger's version 4, a write deletes 1,000 runs at most. It names the holds of the other ended rows in one value, at 1 to 3 bytes each, and later writes delete those. [The decision](../decisions/tidying-expired-holds.md) has what else was thought of.

**Tests.** In `ledger`: `TestManyHoldsThatEndBehindOneThatALeapPutOffStopNoWrite`, `TestHoldsThatEndBetweenManyThatALeapPutOffStopNoWrite`, `TestAnEndedHoldThatNoWriteHasDeletedIsFreedOnce` and `TestACancellationEndsNoHoldThatHadExpiredBehindALeap`.
