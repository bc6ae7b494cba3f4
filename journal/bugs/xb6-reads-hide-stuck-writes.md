# XB6. One reader kept a leader in office whose writes were all stuck

**Found by** a model tester, on real processes. The leader's shard hung in its writes of tables, under short commands that wrote 200 KB each. With 25 reads of old values a second, every write got 504 for the 44 s that were watched. With none, writes paused for 1.6 s.

**Cause.** [The watchdog](../../internal/node/watchdog.go) takes any fetch for progress of both reads and writes, so a read's fetch wipes out what the writes are owed.

**Fix.** That of [RC3](rc3-a-leader-without-snapshots-stays.md). While writes wait for a full state to be stored, only that snapshot's progress counts for them.

**Cost.** None but RC3's.

**Test.** `sim.TestAReaderKeepsNoLeaderWhoseWritesAreStuck`.
