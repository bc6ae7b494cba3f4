# TZ1. With every clock right, a hold outlasted its end after a reboot

**Found by** a model tester, once, on real processes. Three of five launchers' machines were off when a hold of 25 s was made. The route fell asleep, those returned, and the leader's machine rebooted. The seat was free 28.5 s after `expires_at`. With none off, it was free on time.

**Cause.** [U40](u40-only-frozen-machines-are-heard.md#the-hold-lasts-its-time)'s fix. After a stamp that too few machines told, only the monotonic clock of that boot confirms time. A route that is awake logs it every 5 s, and ends the doubt when the others return. A sleeper does neither, so the whole sleep is a leap.

**Fixed wherever a majority of machines has the route's workers or its shards.** [The shards tell the time too](../decisions/shard-clocks.md), so such a stamp is not in doubt.

**Where the shards are on too few machines as well,** as in a cluster of three with one down, nothing shows that the two did not hide a freeze. Such a route now stays awake while a deadline is pending, and so logs its clock every 5 s, unless its place is wanted.

**Still open for a route that has had to make room.** With more such routes than places, some must sleep, or others could not wake: that is how the first option failed. The time for which the machine is off is a leap in any design, since a freeze of that length, which the reboot set right, looks the same.

| option | why not |
|---|---|
| A route in doubt stays awake while a deadline is pending | Built, as one condition in `leader.due`, and the test passed. But on two machines, a route with a hold of ten minutes then slept after 603 s, for 2.4. A hold may last a day, and counts even once it is confirmed. By reading, the keeper takes no place from such a route. So with one machine of three down, idle routes would fill the workers, and others could not wake. |
| **The same, but the keeper may take the place when it is short of room** | Chosen. It takes one flag in the node's report. The cost is that such routes keep their workers while there is room. |
| The rebooted machine tells every leader its noted uptime | It needs new mail, and a worker of the route on that machine. The time since the reboot would still be a leap. Not built. |
| Believe the wall clocks once a majority agrees | That is U40 again: a hold that frozen machines stamped would end too soon. |

**Tests.** `sim.TestASleepersHoldFromTwoMachinesEndsOnTimeAfterAReboot`, which was expected to fail, passes with shards on three machines and on five. `sim.TestASleepersHoldFromAClusterOfTwoMachinesEndsOnTimeAfterAReboot` is the same story with shards on two. It was expected to fail, and now passes, with a guard. `sim.TestAHoldInDoubtEndsOnTimeAfterItsRouteHasMadeRoom` is expected to fail.
