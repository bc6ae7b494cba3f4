# A130. A gateway that reached no worker of a route could not call it

**Showed.** In the simulator. All five workers were on one machine, which lost its mail with both gateways and with nobody else. Nothing was slow. A write had no answer after two minutes.
With one gateway cut off, it was answered after 10 to 29 s. With lives of 30 s, it was answered after 4.8 s, in one run.
The story had put them there itself, and a keeper spreads out a crowded crew that it has started. So the test leaves them where the keeper put them, and cuts all five machines from the gateways. That took 92 s in one seed, and over two minutes in the next.

Real mail goes through servers, so this takes a gateway and workers with no server in common. In `natsbox`'s model of the links, a worker heard nothing in exactly those cases, with two servers and with three.
That is two dead links or three, if the workers share a machine. [M7](m7-deaf-on-a-lane.md) is the same silence, but takes four servers or more.
On eight real machines with three servers, a gateway's machine lost two and the workers' machines the third. Eight routes of nine had no answer in 20 s.

**Found by** the simulator.

The seeds do not demand an answer here, since [a machine that loses mail](../decisions/lasting-faults.md) counts against the majority. But the records are sound, the workers hear each other, and other machines are free.

**Cause.** A follower relays calls only if the gateway reaches it. The keeper moves a worker that it does not hear, that has lost a shard, that lags, that is crowded, or that [gets no votes](m5-no-mailbox-server-in-common.md). These have no complaint.

**Fix.** The route's keeper [relays](../../internal/keeper/relay.go) calls and replies, as a follower does, and keeps nothing. To move a worker on a gateway's word would let one deaf gateway upset every route.
A courier tries the keeper with its oldest call once no node has been heard for 0.9 s. If that brings the answer, later calls go the same way, until any node is heard again.

All routes are silent in an overload too ([O1](o1-collapse.md)). In a first form each tried its keeper every 0.4 s. After a pause of a busy machine's workers, 7 seeds of 24 were then late, where 4 had been, and [O12](o12-paused-workers.md)'s test failed.
So routes take turns, at most five a second, unless a keeper has just been of use. That left 2 of the 24 late. After a stop of a busy cluster's mail, 8 of 24 were late both with the fix and without.

On the real machines all nine routes then answered. The first write took up to 6.4 s, in two runs on busy cores, the next 1.3 s, and the rest under 0.3 s.

**What was left.** The route's keeper may have lost the workers too, as one on the gateway's machine has. It still hears the other keepers, so it keeps its crews, and replaces their workers again and again.
With a keeper on each gateway's machine, two routes of nine stayed without an answer at that gateway. At another, no write waited over 0.8 s.

We tried having a keeper call itself deaf unless it hears workers or launchers, whatever it hears of other keepers. The story was then answered in 2.8 to 3.2 s, in ten seeds.
But a keeper whose crews are few or silent then passes for deaf too. With three keepers and no fault, each share of the crews had two keepers on average. With the workers unheard every crew had all three, each to launch its own successors. So it was not kept.
Now such a keeper [learns from the others](z14-a-keeper-that-loses-large-packets.md) that it is deaf, and one that hears the workers takes the crew and relays.

And the first answer waits until the mail has left the dead links. If those drop packets in silence, that can take over five seconds.
We could not stage that in the simulator, which has no connections to give up. With all mail lost for the first one or two seconds, nine routes had answered after 2.0 or 3.0 s, in twenty seeds.

**Cost.** While routes are silent, up to five more letters a second from each gateway, which the keeper may pass on. A keeper relays at most 1,000 calls a second, and drops the rest. A relayed call crosses the mail twice more.
A request's `Via` may be 255. An older keeper drops such a request, and an older worker replies straight to the gateway, so with either the bug is as it was.

**Test.** `sim.TestARouteWhoseWorkersOnlyTheKeeperHearsIsAnswered`, `sim.TestTheKeeperGoesOnRelayingForAGatewayThatReachesNoWorker`, `courier.TestTheKeeperRelaysCallsOnlyWhileNoNodeIsHeard`, `courier.TestSilentGroupsTakeTurnsAtAskingTheKeeper` and `keeper.TestAKeeperRelaysOnlySoManyCalls`.
For what was left, `sim.TestARouteIsAnsweredIfOnlyAnotherKeeperHearsItsWorkers`.
