# UA2. A fork's inherited offsets are refused by its source and siblings

**Found by** a model tester, on real processes. The offset with which a fork was made got 400 from its source. At `6a125c19` it worked, and the protocol has the two equal.

**Cause.** [SM7](sm7-an-old-offset-got-other-bytes.md)'s fix. Every offset names the life of the stream that gave it, and a stream takes only its own and its ancestors'.

**Still open. No fix was built.** The changelog has the upgrade step.

| option | why not |
|---|---|
| A fork gives out its source's strings | A later fork at its path would take the deleted one's offsets, which are promised to be refused. |
| A stream takes any offset from another path | Two streams can have the same position and index, so some readers would get other bytes. |
| After a refusal, the gateway asks the fork's group for that life's ancestors, and reads again with the oldest that has the position | It is left to try. It must show that the fork still lives, and a deleted one's origin stays until it is swept. It would not help once the fork is deleted. |

**Test.** `streamapi.TestASourceTakesItsForksInheritedOffsets`, expected to fail.
