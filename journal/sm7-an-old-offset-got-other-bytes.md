# SM7. An offset from before a deletion got other bytes from a fork at that path

**Found by** a model tester, on real processes. A reader that had `BLUE 1` got `GREEN 2`.

**Cause.** An offset was a position and an index. A fork inherits other groups' indexes, so two lives of one path could have the same offset.

**Fix.** A new stream's offsets have a third part, which names its life. The protocol lets a source's offsets be used on its fork, so a fork lists its ancestors, each with the position up to which the two agree.
Streams of version 1 give out and take the same offsets as ever.

A mark of the stream that *stores* the bytes would be simpler, but a new fork of the same source would take the old one's offsets.
The first try knew only ancestors that had stored something, and the test of random forks refused it.

**Cost.** New offsets have 50 characters in place of 33. A fork gives out other strings than its source for the same place, and lists 128 ancestors at most. A stream of version 1 that ends leaves a digest of its path, and a fork there takes no offset without a life. Nothing is known of those that ended before the upgrade.

**Tests.** `TestAForkTakesNoOffsetOfAnEarlierStreamAtItsPath`, `TestAForkTakesNoOffsetOfAnEarlierStreamOfVersion1`, `TestOffsetsOfVersion1KeepWorking`.
