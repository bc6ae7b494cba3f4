# BC4. The retry of an answered write got 504 while its `Replied` panicked

**Found by** a model tester. A write was answered with 200, and its `Replied` panicked. A minute later, each retry of it timed out.

**Cause.** A letter that is put off starts again as unanswered, so a retry waited for its next try, for up to an hour.

**Fix.** The leader notes that `Replied` has failed on a reply, and gives that reply to the write and its retries. This is the one exception to [BC6's rule](bc6-a-write-was-answered-before-its-replies-were-saved.md), and no read is stale by it, since that `Replied` has done nothing.

**Cost.** None.

**Test.** `sim.TestAWriteWhoseRepliedPanicsIsAnsweredAndSoIsItsRetry`.
