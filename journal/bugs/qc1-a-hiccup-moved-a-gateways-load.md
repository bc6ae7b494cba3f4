# QC1. On a busy host, clients shunned healthy gateways and overloaded the rest

**Showed** in a profile of a third of the peak on four cores. For over a second one of two gateways had a tenth of the other's work, and then the other way round. Write p99 was 280 ms, with a sixth of the cores idle.

**Cause.** The Go client and the generator avoid a gateway whose last eight pings average over 5 ms and three times the others', leaving out the longest. So two hiccups were enough, and cost it 2 s or more of its load.
On a host that has other tenants every gateway has those. In a model where each is stopped for a tenth of the time, each of six was avoided for 22% of the time. At the peak a gateway cannot take half as much again.

**Fix.** It must also have been late at five of its last 32 pings, and twice as many more as the median gateway. In that model each is now avoided for about 1% of the time. One that has vanished is left as soon as before.

**Cost.** One that turns slow is left after five pings, or half a second, where two could do. One that pauses less than about once a second is no longer avoided.

**Test.** `balancer.TestHiccupsThatAllHaveLeaveTheLoadSpread`.
