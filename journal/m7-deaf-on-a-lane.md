# M7. A gateway that alone has lost a lane's three servers cannot call its routes

**Fixed in part.**

**Showed.** In the simulator, where a machine's mail on one lane was cut. A gateway's calls on that lane had no answer after 30 s, in 20 seeds of 20. A leader was replaced, and no write waited over 0.9 s.
A keeper kept replacing the lane's workers, some 390 in two minutes, and no write waited over 1.1 s, or 1.7 s when three were killed as well. `natsbox` shows that nothing crosses such a cut.

**Cause.** The process goes on to the spares, and the workers, who have lost nothing, do not listen there. It takes four servers or more, and dead links to three, which are on different machines if there are any.

**Fix.** Gateways and keepers listen on every server, so one that has lost a hand can still reach the others. It [beckons](../mailbox/natsbox/beckon.go) on its spare every 300 ms. One of them, at random, passes
that on by the hand, and the lane's workers then use the spare as well, until 5 s after the last beckon.

On six real machines with four servers, one machine's packets from three of them were dropped. Its gateway had not written to every route after 67 s. Now it had after 4.5 s, most of which it takes to give up three silent
connections, and from then on within 0.1 s. With only a keeper there, a run started 283 workers, and now 174. Each figure is from one run, and some 150 of those starts are the run's own.

**What is left.** If no gateway or keeper reaches both the hand and the spare, nobody can tell the workers, for they share no server with whoever would. A larger hand would only take one more dead link.
To listen on every server is a connection from each worker to each, which is what the [hands](mailboxes.md#which-servers) are there to avoid.

**Cost.** Nothing with three servers or fewer. With more, one more subscription on each connection. While a lane is beckoned, its workers have one more connection and send each letter twice.
While all three of a lane's servers are really dead, each gateway and keeper beckons in vain, three times a second. Older programs neither pass beckons on nor heed them.

**Test.** `natsbox.TestAHubThatHasLostAWholeHandBeckonsItsListenersToASpare`. For what is left, `natsbox.TestWhoeverHasLostAWholeHandIsStillHeard`, which is expected to fail, and `sim.TestARouteOutlastsAMachineThatIsDeafOnItsLane`.
