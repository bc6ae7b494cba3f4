# TG5. A fork at a path from before the upgrade refuses its source's old offsets

**Found by** a model tester, on real processes. A read from the fork offset got 400.

**Cause.** It is the price of [SM7](sm7-an-old-offset-got-other-bytes.md)'s fix. An offset of version 1 names no stream, so the very same string may be the source's or a deleted stream's.

**A limit of the design.** Version 1 left no trace of the streams that it deleted, so every path may have had one. The refusal therefore now applies to every new fork of such a stream. Taking the offset would give the deleted stream's readers other bytes. The fork's own offsets work, at the fork and at its source.

**Tests.** `TestAForkTakesNoOffsetOfAnEarlierStreamOfVersion1` demands the refusal, and `TestANewForkOfAnOldStreamIsReadByItsOwnOffsets` the way around it.
That replaces `streamapi.TestAForkAtAUsedPathTakesItsSourcesOldOffsets`, which was expected to fail. Its control, a fork at an unused path that takes such an offset, is the second run of SM7's argument, and cannot pass together with the first.
