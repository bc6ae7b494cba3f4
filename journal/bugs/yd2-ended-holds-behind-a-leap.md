# YD2. After a leap, many ended holds could stop a sailing's writes

**Found by** a model tester, by reading.

**Cause.** Lease rows that have ended are as a rule left where they are. Those behind a hold that a leap has put off must be deleted, and the sailing's next write deleted each. With 18,000 to 39,000 of them, by the length of the sailing's name, that is more than a command may write. So every write that would have succeeded failed, a sale and a cancellation too, until the earlier hold had ended.

**Fix.** Each run of them is deleted as one range. `ledgertest` now has the limit on what a command writes.

**What is left.** The cost is by the runs. It takes some 9,000 holds that are put off, each with an ended one between it and the next, and no write to the sailing while those end, to reach the limit.
A time in the header, up to which rows count as freed, would need no deletion. But a deadline falls back once its leap is forgotten, and a live row would then count as freed. That was only reasoned.

**Test.** `ledger.TestManyHoldsThatEndBehindOneThatALeapPutOffStopNoWrite`. For what is left, `ledger.TestHoldsThatEndBetweenManyThatALeapPutOffStopNoWrite` is expected to fail. The writes are refused, and no answer is wrong.
