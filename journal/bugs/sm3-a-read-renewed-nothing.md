# SM3. A read got 200, and its stream expired at once

**Found by** a model tester, on real processes. Of 200 streams that were read near their deadlines, 5 to 13 were gone half a second later.

**Cause.** The gateway ignored the verdict of the renewal that follows a read.

**Fix.** The renewal names the stream's life, and the read is answered by its verdict.

**Cost.** None.

**Tests.** `TestAReadThatIsAnsweredLeavesAWholeTTL`.
