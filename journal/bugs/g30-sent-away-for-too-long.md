# G30. After G10's fix, customers were told to stay away from a route that was back

The turns have [since been removed](../decisions/recovery-under-load.md), and `Retry-After` is always one second.

**Showed.** With real processes: 20 routes, a gateway with room for 2,048 calls, 1,000 writes a second from clients that come back after 0.3 s whatever they are told, and the shards stopped for 32 s.
`Retry-After` rose to 33 s, and stayed there while the backlog drained. That is more than the Go client's patience, so a call of its own that was refused would have had no further try, at that gateway or at any other.
In the test, after an outage of ten minutes, the wait was 93 s, and still 45 s in an overload a minute later.

**Found by:** not recorded.

**Cause.** Every refusal took one of [G10](g10-a-backlog-that-feeds-itself.md)'s turns, so clients that heed no wait pushed the turns ever further off for those who do. Only the length of the outage bounded that.
A route that one gateway cannot reach counts as out there.

**Fix.** The wait is at most three seconds while the route is silent. Afterwards it is at most as long as the refusals have gone on since. In the real case it was then 3 s during the outage, and at most 6 s after it.

**Cost.** In the gateway's model, the backlogs of the longest outages drain more slowly or not at all, as before G10's fix: see there. A gateway that goes on refusing for half a minute after so long an outage can still name a wait that
is beyond the Go client's patience. That breaks no further promise: the call ends in an error and took no effect, and a gateway that refuses for so long after an outage is G10, which is open.

**Test.** `gateway.TestNobodyIsSentAwayForLongerThanTheBacklogHasLasted`.
