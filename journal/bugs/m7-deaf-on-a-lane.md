# M7. A gateway that alone has lost a lane's three servers cannot call its routes

**Fixed in part.**

**Showed.** In the simulator, where a machine's mail on one lane was cut. A gateway's calls on that lane had no answer after 30 s, in 20 seeds of 20. A leader was replaced, and no write waited over 0.9 s.
A keeper kept replacing the lane's workers, some 390 in two minutes, and no write waited over 1.1 s, or 1.7 s when three were killed as well. `natsbox` shows that nothing crosses such a cut.

**Found by** the first search of `52f117e`, in [what the documents admitted](../decisions/admitted-limits.md).

**Cause.** The process goes on to the spares, and the workers, who have lost nothing, do not listen there. It takes four servers or more, and dead links to three, which are on different machines if there are any.

**Fix.** Gateways and keepers listen on every server, so one that has lost a hand can still reach the others. It [beckons](../../mailbox/natsbox/redirect.go) on its spare every 300 ms. One of them, at random, passes
that on by the hand, and the lane's workers then use the spare as well, until 5 s after the last beckon.

On six real machines with four servers, one machine's packets from three of them were dropped. Its gateway had not written to every route after 67 s. Now it had after 4.5 s, most of which it takes to give up three silent
connections, and from then on within 0.1 s. With only a keeper there, a run started 283 workers, and now 174. Each figure is from one run, and some 150 of those starts are the run's own.

That needs a process that reaches both. An `up` does too, once its admin port has been asked about the routes. If all have lost the hand, so has the keeper, and it replaces the workers that it does not hear.
It now names its spares in their successors' payloads. Those begin as if beckoned, and stay, since beckons are now passed on by the spares as well.

On seven real machines with four servers and 16 routes, the two that had the keepers and gateways lost the same three for 26 s. Some routes were silent throughout, in one run. With the fix the longest silence was 2.7 and 2.3 s, in two.
A first form, which named the spares only once the hand's connections had been given up, took 5.7 s. With eight routes on Lambda's emulator the longest silence was 2.5 s. Workers of `552bef5` under a new keeper took the payloads, and were unheard as before.

A beckon at first went only by the spare that it named. With five servers or six and links cut at random, a gateway stayed unheard because the keeper had lost that one, though they shared the second. It now goes by both.

The same random cuts showed two more ways. A worker had lost the spare that it was beckoned to. And a hub had kept one server of the hand, so it did not beckon, and the worker had lost just that one.
To beckon more would have letters sent twice whenever servers are really dead. So the worker only [listens further](../../mailbox/natsbox/lane.go): on the first spare if a server of its hand is down, and on the next if it is beckoned to one that is down.
The hub looks there once it has had no answer for a second. A worker that has lost more than that is reached by way of a follower or [the keeper](a130-only-the-keeper-hears-the-workers.md), which [comes to the spare](z18-a-relayed-reply-missed-the-spare.md) too.

**What is left.** A gateway has lost the hand, the keeper has lost that gateway's spares but not the hand, and nobody else reaches both. The keeper then sees nothing wrong, and the gateway uses no server on which anyone could hear it and tell the workers.
With six servers or more it might share a further one, but to beckon on all would flood a large cluster that has really lost many hands.
Otherwise only the workers' listening on every server would mend that. That is a connection from each worker to each, which is what the [hands](../decisions/mailboxes.md#which-servers) are there to avoid.

**Cost.** Nothing with three servers or fewer. With more, one more subscription on each connection. While a lane is beckoned, its workers have one more connection and send each letter twice.
While all three of a lane's servers are really dead, each gateway and keeper beckons in vain, three times a second by each of two spares. While one of a lane's servers is down, its workers keep a connection to a spare. Older programs neither pass beckons on nor heed them. A payload has an optional member, `spares`, which older workers ignore.

**Test.** `natsbox.TestAHubThatHasLostAWholeHandBeckonsItsListenersToASpare`, `natsbox.TestABeckonGoesByBothSpares`, `natsbox.TestWhoeverHasLostMostOfAHandIsHeardByAWorkerThatHasLostOneServer`, `natsbox.TestAGatewayAndAWorkerMeetBeyondTheServerThatTheWorkerHasLost`, `natsbox.TestAWorkerComesToTheSparesOfHubsThatHaveAllLostItsHand` and `server.TestAKeeperThatHasLostALanesServersHearsTheWorkersThatItStarts`. For what is left, `natsbox.TestWhoeverHasLostAWholeHandIsStillHeard`, which is expected to fail, and `sim.TestARouteOutlastsAMachineThatIsDeafOnItsLane`.
