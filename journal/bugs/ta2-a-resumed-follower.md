# TA2. A follower that was resumed from an image of its memory elected a short log

**Found by** a model tester, on real processes, from a lead of [XB1](xb1-a-resumed-leader.md).

**Cause.** It voted by the log in its memory, which lacked a write that it had acknowledged, and its shard stored that vote under a claim that still stood.

**Fix.** XB1's sessions: the process ends before its shard takes another call from it.

**Test.** `remote.TestAResumedProcessWritesNothing`.
