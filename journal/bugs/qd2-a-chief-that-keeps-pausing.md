# QD2. A chief that keeps pausing slows every write (open)

**Showed.** `scripts/peak.sh slow-front` stops a machine in front for 60 ms in every 80. Write p50 was then 142 ms and p99 363, in one run. Before censuses overlapped they were 66 and 139.

**Cause.** Not traced on real processes. That machine is probably the first chief. A shard leaves a chief only if it is silent, or all its answers have been slow. The chief may also take its own pauses for the others' slowness, and so space its censuses.

In simulated time, the chief of fourteen runs for 10 ms in every 80. A call then waits as below, as p50 and p99 in ms. So the chief does take its own pauses for an overload, but that is all of the cause only on a very quick network.

| a round trip, ms | 0.5 | 2 | 4 |
|---|---|---|---|
| before censuses overlapped | 104, 179 | 104, 186 | 96, 156 |
| now | 97, 215 | 96, 228 | 91, 180 |
| tried: the quicker of the last two censuses sets the pace | 47, 80 | 58, 136 | 94, 209 |
| tried: a census in which the chief paused does not set it | 47, 80 | 79, 149 | 91, 180 |
| the machine is a bystander instead | 47, 80 | 46, 80 | 50, 80 |

**Fix.** None. Neither of those tries helped among 100 machines, and both weaken the guard against an overload. So shards must leave such a chief, but not in an overload.
The chief could say how long it held each petition, and a shard compare the rest with its glance. A look's delays must not be used, since they also shorten that machine's time ([QO1](qo1-a-stutter-cost-a-machine-its-time.md)).

**Test.** `rollback.TestAChiefThatKeepsPausingTakesNoCensus` is expected to fail.
