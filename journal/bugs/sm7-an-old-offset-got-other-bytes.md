# SM7. An offset from before a deletion got other bytes from a fork at that path

**Found by** a model tester, on real processes. A reader that had `BLUE 1` got `GREEN 2`.

**Cause.** An offset was a position and an index. A fork inherits other groups' indexes, so two lives of one path could have the same offset.

**Fix.** A new stream's offsets have a third part, which names its life. The protocol lets a source's offsets be used on its fork, so a fork lists its ancestors, each with the position up to which the two agree.
Streams of version 1 give out and take the same offsets as ever.

A mark of the stream that *stores* the bytes would be simpler, but a new fork of the same source would take the old one's offsets.
The first try knew only ancestors that had stored something, and the test of random forks refused it.

**Cost.** New offsets have 50 characters in place of 33. A fork gives out other strings than its source for the same place, and lists 128 ancestors at most. A stream of version 1 that ends leaves a digest of its path, and a fork there takes no offset without a life.

**No fix exists for a stream that ended before the upgrade.** Take two runs. In one, version 1 makes and deletes a stream at path `a`. In the other it does so at another path of the same group. In both, `b` has given out the same offset as that stream, and after the upgrade it is forked to `a`.
Version 1 leaves nothing of a deleted stream, and the groups keep two minutes of history. So the runs have the same state, and now get the same request: that offset, at `a`.
In the second run it can only be `b`'s, and both the protocol and the manual say that a fork takes it. So it is served in the first too.

To refuse every old offset on every new fork would end the wrong answer. But it would break that promise for each fork of each old stream, and this bug takes two streams with the same position and the same index.

**Tests.** `TestAForkTakesNoOffsetOfAnEarlierStreamAtItsPath`, `TestAForkTakesNoOffsetOfAnEarlierStreamOfVersion1`, `TestOffsetsOfVersion1KeepWorking`, which demands the answer of the second run. `TestAForkTakesNoOffsetOfAStreamThatEndedBeforeTheUpgrade` is the first, and is expected to fail.
