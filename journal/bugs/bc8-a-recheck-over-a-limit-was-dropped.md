# BC8. A `Recheck` that broke a limit was dropped, and the bank lost money

**Found by** a model tester. In `examples/bank`, one account paid 65 others, whose route was then set back. Of 1,000, 350 were left, and `mayfly status` said nothing.

**Cause.** The example's `Recheck` sent a message for each book, and so broke the limit of 64. A settlement that broke a limit was logged like a client's refusal, and took its letter away. But it has no caller to tell.

**Fix.** The example goes on from a timer. A leader now treats such a `Replied` or `Recheck` as one that has panicked: it stays out of the log, is shown with its limit, counts as overdue, and is tried again until a mended program gets through it.
What a logged command does is unchanged, so old logs replay.

**Cost.** A machine that relied on the drop now has that name held up until it is mended.

**Tests.** `bank.TestAPayrollIsPaidAgainAfterASetback`, and `sim.TestAReplyOrRecheckThatBreaksALimitIsShownAndTriedAgain` with its guard.
