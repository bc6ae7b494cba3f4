# G10. The backlog of a long outage kept a busy cluster refusing calls

**Partly fixed.** What is left is a [known issue](../../docs/limitations.md). The turns below are gone: the backlog now [waits in line](../decisions/recovery-under-load.md), and [refusals are held](../decisions/flood.md#after-a-long-outage).

**Showed.** First in the gateway's model, with the cost of a refusal that it has had since [O2](o2-the-backlog-of-an-outage.md). Workers that carry 2,800 calls a second get 2,000, from customers who heed `Retry-After` and never give up.
The backlog of an outage of 10 s was gone within 50 s. That of 12 s, which is 24,000 calls, had grown to 96,000 after 80 s.

Then with real processes: 20 routes on one core, 5,000 writes a second from such customers, and the shards stopped for 14 s. The backlog of 70,000 was 76,000 after 36 s, with about 25,000 refusals a second.
That gateway was built with room for 2,048 calls. With the usual 12,288 a larger backlog drained, but our 13,500 connections could then hardly offer more than fits.

**Found by:** not recorded.

**Cause.** The gateway refuses what it has no room for, and told everyone to come back in a second. Where it shares the workers' cores, those refusals take the capacity that was spare.
Switching the shedding off did not help, and more room would only move the limit.

**Fix.** The refused are given turns, at the pace of the usual calls or 4,000 a second, and `Retry-After` is the time until the turn. It is at most a second more than the route had been silent,
so a route that keeps answering still says one second, whatever the overload. [G30](g30-sent-away-for-too-long.md) bounds it further.

The real backlog was then down to 500 after 20 s. In the model, with the Go client's jitter, that of 15 s drained in 75 s, and that of 30 s in five minutes.

**Clients that heed no `Retry-After`** kept the backlog up as before. So a refusal is now kept back for all but the last second of its wait, since nobody retries a call that is still open.
That costs memory, and is bounded at 131,072 refusals. Overload without an outage is still refused at once, as [the brake](../decisions/gateway.md#the-brake-which-is-gone) taught us.
On four cores of a busy machine, with 100 routes, 4,000 writes and as many reads a second by HTTP/2, clients that retry within 0.4 s, and every shard stopped for 10 s, one run each:

| | refusals | write p99 of the calls due 3 to 8 s after the outage | the generator's lateness at p99 | the cluster's memory at most |
|---|--:|--:|--:|--:|
| refused at once | 986,000 | 1,442 ms | 2,073 ms | 1.1 GB |
| kept back | 206,000 | 205 ms | 29 ms | 1.4 GB |

**What is left.** In the model, the backlog of 45 s grows even if all heed it. A refusal there takes a worker's time although the worker stands still, so the refusals lengthen the outage. With those refusals free, 45 and 60 s drained, and 120 s fell to a
third and grew again. Before G30's fix all of these drained, though 30 and 120 s did not when every wait was exactly a quarter longer, with no jitter.

**No gateway can close it.** Each call must end within 10 s, and its customer comes back 1.25 s later. So a backlog of N costs at least N / 11.25 refusals a second, whatever the gateway does.
In the model one takes 70 µs, and 0.57 of a core is spare. Above 92,000 calls, which is an outage of 46 s, the refusals alone take that, and the backlog can only grow. Cheaper refusals move that limit, and only free ones would end it.
One attempt, whose code was not kept, held every refusal for 9 s, a silent route's too. The backlog of 45 s grew from 89,258 to 148,908 in 30 s, exactly as without it.

**Cost.** After an outage that leaves over 4,000 retries a second, a customer may be told to wait for longer than a second. Before G30's fix, a backlog of 110,000 calls that would have drained anyway took about 36 s where it took 18. We have not timed that since.

**Test.** In `gateway`: `TestTheBacklogOfALongOutageDrainsIfItHeedsItsTurns`, `TestOnlyTheBacklogOfAnOutageIsToldToWaitLonger` and `TestARefusalCarriesItsTurn`. `TestTheBacklogOfALongOutageDrains` has customers who always wait 1.25 s. `TestTheBacklogOfAVeryLongOutageDrains` is expected to fail.
