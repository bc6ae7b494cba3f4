# TG5. A fork at a path from before the upgrade refuses its source's old offsets

**Found by** a model tester, on real processes. A read from the fork offset got 400.

**Cause.** It is the price of SM7's fix. An offset of version 1 names no stream, so the very same string may be the source's or the deleted stream's.

**Not changed.** Taking it would give the deleted stream's readers other bytes. The manual now names the exception. The fork's own offsets work.

**Test.** `TestAForkTakesNoOffsetOfAnEarlierStreamOfVersion1` demands the refusal. `TestAForkAtAUsedPathTakesItsSourcesOldOffsets` is expected to fail. Its offset lies beyond the deleted stream's end, so it can only be the source's.
