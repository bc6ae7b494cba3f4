# ZD1. One call that waited for an intake held up all of a gateway's connections

**Found by** reading, twenty minutes after [the poller](../decisions/gateway-cost.md) was merged. No release had it.

**Cause.** The poller served any plain HTTP/1.1 request by itself, and so waited in its place when an [intake](../decisions/flood.md#the-design) was full. Meanwhile it told no other socket that it was ready.
In a flood of long polls, bookings would have waited behind them, which the second intake is there to prevent ([K132](k132-floods-that-are-not-paced.md)).

**Fix.** The poller serves only writes and reads, and only while their intake has room. Anything else goes to its connection's goroutine, which waits as it used to.

**Test.** `gateway.TestACallThatWaitsForAnIntakeHoldsUpNoOtherConnection` failed in all four of its cases without the fix.
