# M7. A gateway that alone has lost a lane's three servers cannot call its routes

**Open.**

**Showed.** In the simulator, where a machine's mail on one lane was cut. A gateway's calls on that lane had no answer after 30 s, in 20 seeds of 20. A leader was replaced, and no write waited over 0.9 s.
A keeper kept replacing the lane's workers, some 390 in two minutes, and no write waited over 1.1 s, or 1.7 s when three were killed as well. `natsbox` shows that nothing crosses such a cut.

**Cause.** The process goes on to the spares, and the workers, who have lost nothing, do not listen there. It takes four servers or more, and dead links to three, which are on different machines if there are any.

**Fix.** None was built. The workers could only be told of the spare by mail, and they share no server with whoever would tell them. A larger hand would only take one more dead link.
To listen on every server is a connection from each worker to each, which is what the [hands](mailboxes.md#which-servers) are there to avoid. That leaves passing calls on through another gateway, which would be a new path with faults of its own.

**Cost.** None.

**Test.** `natsbox.TestWhoeverHasLostAWholeHandIsStillHeard`, which is expected to fail, and `sim.TestARouteOutlastsAMachineThatIsDeafOnItsLane`.
