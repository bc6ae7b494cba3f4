# WF2. A chief that keeps pausing with its zone is left late (open)

**Showed.** A model tester staged it in simulated time. A third of 14 machines, with the chief, ran for 10 ms in every 900. Calls then waited up to 890 ms for as long as that lasted, and 100 before [the new pacing](../decisions/pacing-censuses.md). No release had the bug.

**Cause.** Three late members pass for an overload, in which a shard left a chief only for silence. It ignored that the chief had [asked to be replaced](qd2-a-chief-that-keeps-pausing.md).

**Fix, in part.** It heeds that in an overload too, unless every chief has asked. A chief asks only if it has found the others quick.
That takes it five such pauses, so calls are still slow for the first five seconds or so.

**What is left.** On real processes, the first chief's zone of 15 machines ran for 50 ms in every 850, for 12 s. These are three such faults in one run of each build, on four cores. Writes went through a gateway in another zone.

| | write p50, ms | the slowest write, s | the longest that a route decided none, s |
|---|---|---|---|
| before the pacing | 56, 64, 85 | 0.2, 4.3, 1.0 | 0.8, 3.5, 0.9 |
| now | 1,538, 686, 62 | 5.3, 5.9, 0.1 | 3.5, 4.3, 0.5 |

A shard used to leave such a chief after 400 ms. To do so again would bring back [the scattering](qo4-many-machines-on-four-cores.md) that stopped an overloaded cluster.

**Tests.** `rollback.TestAChiefThatKeepsPausingWithItsZoneTakesNoCensus` has the fix. `TestAChiefThatBeginsToPauseWithItsZoneIsSoonLeft` is expected to fail.
Two to five seconds after the pauses begin, a call there waits up to 1.5 s. If the chief alone is spared them, none waits over 200 ms.
