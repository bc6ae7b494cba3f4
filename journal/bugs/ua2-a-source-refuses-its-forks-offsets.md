# UA2. A fork's inherited offsets are refused by its source and siblings

**Found by** a model tester, on real processes. The offset with which a fork was made got 400 from its source. At `6a125c19` it worked, and the protocol has the two equal.

**Cause.** [SM7](sm7-an-old-offset-got-other-bytes.md)'s fix. Every offset names the life of the stream that gave it, and a stream takes only its own and its ancestors'.

**Fix.** Within what it has inherited, a fork's offsets also have [a kin](../../internal/streams/ancestry.go): a digest of the life that stores the byte before the offset, and one of the fork's path. A stream that is that life, or descends from it up to there, takes the offset, unless it is at that same path. It asks no other group, so this works after the fork is deleted too.

The manual promises at most 50 characters, so the index, the life and the kin are packed in base64 after the position: 49 in all. Each digest has 32 bits. That an earlier life at the path is refused does not rest on them, since equal paths have equal digests. One pair of paths in four billion refuse each other's offsets needlessly. An unrelated stream takes one as rarely, and only if it has the same position and index.

**Cost.** A fork's head has about 15 bytes for each ancestor whose bytes it reads. Forks that earlier versions made keep their strings, or one place would have two, so their sources still refuse those.

| option | why not |
|---|---|
| A fork gives out its source's strings | A later fork at its path would take the deleted one's offsets, which are promised to be refused. |
| A stream takes any offset from another path | Two streams can have the same position and index, so some readers would get other bytes. |
| After a refusal, the gateway asks the fork's group for that life's ancestors, and reads again with the oldest that has the position | It must show that the fork still lives, and a deleted one's origin stays until it is swept. It would not help once the fork is deleted. |
| Name only the life that stores the fork's last inherited byte | The head needs no list, and sources and siblings work. But a grandparent does not know that life. |

**Tests,** in `streamapi`. `TestASourceTakesItsForksInheritedOffsets`, `TestRelativesTakeEachOthersOffsetsAsFarAsTheyShareBytes`, `TestAnOffsetFromBeyondWhereRelativesPartIsRefused`, `TestOffsetsOfVersion2KeepWorking`.
