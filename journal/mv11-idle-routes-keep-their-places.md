# MV11. On several machines, idle routes make no room for one that is called

**Found by** a model tester, on real processes. With `--idle-after 5m` and little room, the ninth route did not answer in 45 s, while eight idle ones kept their workers.

**Cause.** The keeper sends idle routes to sleep early only at its limit of routes that are awake. On several machines that is 20,000, whatever the launchers refuse.

**Not yet fixed.** `sim.TestIdleRoutesMakeRoomWhereTheRoomIsNotKnown`, expected to fail.

**Test.** A lasting shortage could have the same effect as that limit.
