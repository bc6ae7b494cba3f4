# G10. The backlog of a long outage kept a busy cluster refusing calls

**Showed.** First in the gateway's model, with the cost of a refusal that it has had since [O2](o2-the-backlog-of-an-outage.md). Workers that carry 2,800 calls a second get 2,000, from customers who heed `Retry-After` and never give up.
The backlog of an outage of 10 s was gone within 50 s. That of 12 s, which is 24,000 calls, had grown to 96,000 after 80 s.

Then with real processes: 20 routes on one core, 5,000 writes a second from such customers, and the shards stopped for 14 s. The backlog of 70,000 was 76,000 after 36 s, with about 25,000 refusals a second.
That gateway was built with room for 2,048 calls. With the usual 12,288 a larger backlog drained, but our 13,500 connections could then hardly offer more than fits.

**Cause.** The gateway refuses what it has no room for, and told everyone to come back in a second. Where it shares the workers' cores, those refusals take the capacity that was spare.
Switching the shedding off did not help, and more room would only move the limit.

**Fix.** The refused are given [turns](../ferrybook/gateway/backoff.go), at the pace of the usual calls or 4,000 a second, and `Retry-After` is the time until the turn. It is at most a second more than the route had been silent,
so a route that keeps answering still says one second, whatever the overload.

In the model, with the Go client's jitter, the backlogs of 15, 30, 60 and 120 s all drained, in at most six times the outage. The real one was down to 2,300 after 20 s.

**Cost.** After an outage that leaves over 4,000 retries a second, a customer may be told to wait for as long as it lasted, though the route is back sooner. A backlog that would have drained anyway may take longer: 110,000 calls,
with the usual room, took about 36 s where they took 18. Clients that heed no `Retry-After` can still keep a gateway busy. With every wait exactly a quarter longer and no jitter, the model's backlog of 30 s stayed near its size, where 15, 20 and 45 s drained.

**Test.** `gateway.TestTheBacklogOfALongOutageDrains`, whose customers now read the wait from the gateway, where they took it to be a second. `TestOnlyTheBacklogOfAnOutageIsToldToWaitLonger` and `TestARefusalCarriesItsTurn`.
