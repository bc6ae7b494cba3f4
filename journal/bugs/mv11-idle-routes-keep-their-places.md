# MV11. On several machines, idle routes make no room for one that is called

**Found by** a model tester, on real processes. With `--idle-after 5m` and little room, the ninth route did not answer in 45 s, while eight idle ones kept their workers.

**Cause.** The keeper sends idle routes to sleep early only at its limit of routes that are awake. On several machines that is 20,000, whatever the launchers refuse.

**Fix.** A called route that full launchers keep down now has the same effect as that limit. That alone is too little: a route that has given up the workers beyond its majority is never at rest, so it never slept.
Such a route now leaves too when it is idle, unless it has work due within 30 s. The rounds look at it after that time.

Our first test of that passed without the rule. A mended one showed that the rule never fired, since such a shift does not wait for places: it yields them.

**Cost.** None where there is room.

**Test.** `sim.TestIdleRoutesMakeRoomWhereTheRoomIsNotKnown`, `TestIdleRoutesWithBareMajoritiesMakeRoom`.
