# YC2. Streams with a TTL kept every route from waking

**Found by** a model tester, on real processes. With `--idle-after 3s --nodes-per-worker 1 --max-workers 40` there is room for seven groups. Once seven groups of streams had a TTL of an hour, the eighth and every sleeping route answered 504, though nobody called the seven. Under 0.3.0 all slept, and a route woke in 0.4 s.

**Cause.** Since [K149](k149-an-outage-between-two-checks.md)'s fix such a group fires a timer twice a second. The keeper takes no place from a group that has work due within five seconds, however many wait.

**Fix.** While others wait for a place, a group of streams that nobody has called for two seconds, and that has only timers to fire, gives up its own. One does so each second. It is woken by its next call, or by the rounds 30 s later.
Its watch takes that time for an outage, so its streams last longer, and never shorter.

Our first fix did only that, and the test then waited in vain for the second group to come back. A group that the rounds had woken counted as their visitor for as long as it was awake, so a few with a TTL used up their room, and no other sleeper was visited. Such a group now ends its visit and stays, and also gives its place to a visit that waits.

| option | why not |
|---|---|
| Tell operators to leave room | The changelog did. But anyone who may make a stream could then stop the bookings. |
| Do so for any group with frequent timers | A user's timers would be 30 s late, which they were not before. |
| Let such a group sleep until the deadline, and only then count a whole TTL | Every stream would last twice its TTL, and the places would be taken all the same, only later. |

**Test.** `e2e.TestStreamsWithATTLKeepNoRouteFromWaking`.

A model tester later [read both fixes](../measurements/review-of-four-tests-and-two-fixes.md).
