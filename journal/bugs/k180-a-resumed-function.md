# K180. A resumed function overwrites its later writes in DynamoDB (not fixed)

**Found by** a model, which read what [XB1's fix](xb1-a-resumed-leader.md) covers.

**Showed.** On the emulator, a store was given an earlier copy of its own memory of a head. Its next write replaced a value that it had confirmed since. No whole cluster was staged, so the loss of [TA2](ta2-a-resumed-follower.md) is inferred.

**Cause.** A function has no session with a shard. Its write does fail the head's condition, but it then reads the head again and goes on, as it must after a write whose answer was lost.

**Fix.** None has been tried. A writer could remember the heads that it may have written, and end on any other under its own claim. But copying changes to their rows needs no claim, so others replace heads too.

**Test.** `dynamo.TestAResumedFunctionWritesNothing` is expected to fail.
