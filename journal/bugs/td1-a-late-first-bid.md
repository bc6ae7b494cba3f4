# TD1. A late first bid made a sound worker end itself

**Found by** a model tester, who tried [XB1's fix](xb1-a-resumed-leader.md) on real processes. That fix had caused it.

**Showed.** After a cut of 1.8 s at its first bid, a worker said that it had been resumed from an image, and ended. Nothing was lost.

**Cause.** A session's first connection sends its calls without waiting. The kernel delivered those after the second connection's, and the shard took the old bid for the session's last call.

**Fix.** A connection that opens a session says so, and the shard hangs up on it if the session has had a call.

**Test.** `remote.TestASessionsFirstCallsMayComeLast`.
