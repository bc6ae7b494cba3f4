# S12. With S2's fix, a PostgreSQL that was over 300 ms away could never be reached

**Showed.** By reading, and then in a test with a made-up dialer: if the URL named several servers, every dial to such a one timed out.

**Found by** reading. The reader is not recorded.

**Cause.** [S2](s2-failover-from-a-dead-machine.md)'s fix gave each server 300 ms, and so took a distant one for dead.

**Fix.** A server has 300 ms more than twice what it last took, and 1.5 s the first time. After a dial has timed out, another goes on in the background, and notes the time if it succeeds.

**Cost.** A process that starts while a server's machine is dead waits 1.5 s for it, once.

**Test.** `postgres.TestAServerThatIsFarAwayIsNotTakenForDead`.
