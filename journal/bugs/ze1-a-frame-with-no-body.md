# ZE1: a shard hung up on a frame without its body

**Fixed.** It was in no release. It came with [copies that leave out their bodies](../decisions/the-wire.md).

The reader bounds a count by the bytes that follow it. A frame's count of parts was read so, and a copy with no body has fewer bytes than parts.
The shard took the call for damaged and hung up, so a cluster of shared workers hardly served. No answer was wrong.

The tests of the change had frames of one part, and no cluster had been run on it. That count is now bounded only by `store.MaxParts`, and a call by `store.MaxFrames`.
`remote.TestEveryCopyOfAFrameIsAnswered` has a hundred parts, and failed without the fix.
