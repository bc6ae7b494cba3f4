# TA5. Logged time that was ahead stood still while its route slept

**Found by** a model tester, on real processes. A single machine's clock was an hour ahead for one write. A hold of 15 s, made afterwards on a route that slept, was still held after 60 s.

**Cause.** Logged time that is ahead runs on by its leader's monotonic clock. Each new leader began at the last stamp, so the time between leaders was dropped.

**Fix.** While logged time is ahead, every entry has an anchor. A new leader runs on from it by the machine's monotonic clock, or after a reboot by the uptime that `up` noted.
On several machines the next leader may have another clock, and this takes most of them to have been wrong. There such a route stays awake while it has a deadline or a timer.

**Cost.** About 20 bytes for each entry, and on several machines those workers, both only while logged time is ahead.

**What is left.** On several machines, such a route's history does not age while it sleeps, until the clocks have caught up. To keep it awake for that would keep every such route awake for the whole retention.

**Test.** `sim.TestLoggedTimeThatIsAheadRunsOnAcrossSleep`, on one machine and on five.
