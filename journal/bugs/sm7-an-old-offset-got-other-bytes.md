# SM7. An offset from before a deletion got other bytes from a fork at that path

**Found by** a model tester, on real processes. A reader that had `BLUE 1` got `GREEN 2`.

**Cause.** An offset was a position and an index. A fork inherits other groups' indexes, so two lives of one path could have the same offset.

**Fix.** A new stream's offsets have a third part, which names its life. The protocol lets a source's offsets be used on its fork, so a fork lists its ancestors, each with the position up to which the two agree.
Streams of version 1 give out and take the same offsets as ever.

A mark of the stream that *stores* the bytes would be simpler, but a new fork of the same source would take the old one's offsets.
The first try knew only ancestors that had stored something, and the test of random forks refused it.

**Cost.** New offsets have 50 characters in place of 33. A fork gives out other strings than its source for the same place, and lists 128 ancestors at most. Under version 2, a stream of version 1 that ended left a digest of its path, and a fork there took no offset without a life.

**That missed a stream that ended under version 1.** Take two runs. In one, version 1 makes and deletes a stream at path `a`. In the other it does so at another path of the same group. In both, `b` has given out the same offset as that stream, and after the upgrade it is forked to `a`.
Version 1 leaves nothing of a deleted stream, and the groups keep two minutes of history. So the runs have the same state, and now get the same request: that offset, at `a`.
In the second run it can only be `b`'s, and both the protocol and the manual say that a fork takes it. So it is served in the first too.

One of the two runs must lose. At first we kept the promise, since this bug takes two streams with the same position and the same index. But a refusal can be seen and mended, and other bytes cannot.

**Second fix.** A fork that version 3 makes takes no offset without a life. It can still be made at one. The digests of paths are no longer written. The price is [TG5](tg5-a-fork-at-an-old-path-refuses-old-offsets.md).

**What stays has no fix: forks that earlier versions made.** The upgrade finds the same state in both of the runs above, with the fork already made, and then gets the same request.

- A fork of version 1 has itself given out that string. In the second run the caller is its own reader, and must be served.
- A fork of version 2 has taken that string ever since it was made, and its clients hold it as the offset at which they forked. We tried the same refusal there, and left it out: the second run is then a program that follows 0.3.0's manual, and the upgrade would break it.

Nothing that is stored from now on can help, since what tells the runs apart was deleted before the upgrade, and is not in the request. No new case can arise: it takes a stream that 0.2.0 deleted.

**Tests,** in `streamapi`. `TestAForkTakesNoOffsetOfAnEarlierStreamAtItsPath`, `TestAForkTakesNoOffsetOfAnEarlierStreamOfVersion1`, `TestAForkTakesNoOffsetOfAStreamThatEndedBeforeTheUpgrade`.
`TestAnOldForkTakesNoOffsetOfAStreamThatVersion1Ended` is what stays, and is expected to fail.
`streamapi.TestOffsetsOfVersion1KeepWorking` now has version 2 make its last fork, demands the same answers of it, and demands that no digest is left.
