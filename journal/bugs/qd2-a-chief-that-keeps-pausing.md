# QD2. A chief that kept pausing slowed every write

**Showed.** `scripts/peak.sh slow-front` stops a machine in front for 60 ms in every 80. Write p50 was then 142 ms and p99 363, in one run. Before censuses overlapped they were 66 and 139.

**Cause.** That machine is the first chief. A shard left a chief only if it was silent, or all its answers had been slow. The chief also took its own pauses for the others' slowness, and so space its censuses.

In simulated time, the chief of fourteen runs for 10 ms in every 80. A call then waits as below, as p50 and p99 in ms. So the chief does take its own pauses for an overload, but that is all of the cause only on a very quick network.

| a round trip, ms | 0.5 | 2 | 4 |
|---|---|---|---|
| before censuses overlapped | 104, 179 | 104, 186 | 96, 156 |
| overlapping rounds | 97, 215 | 96, 228 | 91, 180 |
| tried: the quicker of the last two censuses sets the pace | 47, 80 | 58, 136 | 94, 209 |
| tried: a census in which the chief paused does not set it | 47, 80 | 79, 149 | 91, 180 |
| the machine is a bystander instead | 47, 80 | 46, 80 | 50, 80 |

Neither of those tries helped among 100 machines, and both weakened the guard against an overload.

**Fix.** The chief notices its own pauses, and says so once they take most of its time. All shards then prefer another for a minute.
A pause counts only if a census has been quick since the last. Without that condition the chief also resigned in [an overload](qo4-many-machines-on-four-cores.md), and two chiefs asked twice as much.
So nothing is gained where a census takes 10 ms anyway. A shard could not judge this itself: its own pauses look the same, and shards would part ways.

`mayfly bench --machines 15 --routes 100 --rate 1000 --past 0 --follow=false --duration 20s --phases steady,slow-front` ran once each on four cores.
During the fault, write p50 and p99 were 60 and 230 ms before this and [the new pacing](../decisions/pacing-censuses.md), and 42 and 79 after.

**The rest of the fix.** On hosts that stall, a census was seldom that quick between two pauses, and each pause that did not count took back one that had. A pause now counts if any census of the last second took under 20 ms.
On 66 busy machines in [simulated time](../decisions/steady-census.md#faults), write p50 and p99 went from 192 and 391 ms to 47 and 108, which is what a bystander's pauses cost.

**Tests.** `rollback.TestAChiefThatKeepsPausingOnBusyHostsTakesNoCensus`, `TestAChiefThatKeepsPausingTakesNoCensus`, `TestAChiefThatSeldomPausesIsKept` and `TestAChiefThatPausesInAnOverloadIsKept`.
