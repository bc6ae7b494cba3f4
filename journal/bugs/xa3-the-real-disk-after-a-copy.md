# XA3. After a copy that lagged by under a second has served, the real disk is refused

**Found by** a model tester, on real processes. A single machine lost power, and one shard started on a copy from 0.9 s before. When the real disk was put back, it was taken for another cluster's. With a lag of 4 s it refilled.

**Cause.** The witness saves counts up to a second late, so the copy seems to lack nothing, and its run is marked as ended there. The real disk has one more count, which looks like a fork.

**Fix.** A disk that is at most three counts past such an end, and has taken no [step](../decisions/steps.md) since, has confirmed nothing that the copy lacks. It is let in as behind, and drops those counts.

**Cost.** None. One that has a later step is still refused, since it may have confirmed a write elsewhere.

**Tests.** `progress.TestARealDiskRefillsAfterACopyThatLaggedByOneCount` and `TestADiskThatHasWrittenSinceItWasCopiedIsRefusedByTheCopy`.
