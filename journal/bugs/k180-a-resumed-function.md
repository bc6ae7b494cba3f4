# K180. A resumed function overwrote its later writes in DynamoDB

**Found by** a model, which read what [XB1's fix](xb1-a-resumed-leader.md) covers.

**Showed.** On the emulator, a store was given an earlier copy of its own memory of a head. Its next write replaced a value that it had confirmed since. So did a shard's next process, under its predecessor's claim, which is [K181](k181-a-restarted-shard-forgets-its-sessions.md) on DynamoDB.
No whole cluster was staged, so the loss of [TA2](ta2-a-resumed-follower.md) is inferred.

**Cause.** A function has no session with a shard. Its write does fail the head's condition, but it then reads the head again and goes on, as it must after a write whose answer was lost.

**Fix.** Each head [names its last write](../../store/dynamo/resumed.go), by its claim and a hash that is chained to the one before. A store that does not remember that write refuses writes and probes under that claim. Its node claims again, and reads the record afresh.

- We had thought this impossible, since others replace heads too, when they copy changes to rows. Those heads keep their predecessor's mark.
- A random mark would not do: a resumed process draws the same one for other bytes.
- A repeated bid adopts the mark. An eraser has the last incarnation, and would otherwise be shut out by a shard's restart. But an image may hold a late copy of its node's bid, which the first patch overlooked. So a bid with a token adopts only the first time that it wins at a store.
- The first patch judged by the head that it had last seen, even after a bid had adopted a later mark. An eraser that came back to that store was then refused for good. Such a head is now read again.

**Cost.** 36 bytes and a hash for each head. After a shard's restart its nodes claim again, but need no rejoin. Heads of earlier releases have no mark, and get one with their next write.

**Tests.** `dynamo.TestAResumedFunctionWritesNothing`, `TestALateCopyOfABidLetsNoResumedFunctionWrite`, `TestABidThatIsRepeatedAtAnotherStoreMayWrite` and `e2e.TestShardsOnATableRestartUnderLoad`.
The first is stricter than when it was expected to fail: it also demands the refusals, of a shard's next process too. `TestFormatOfTheLayout` still reads every older sample, and pins two with marks.
