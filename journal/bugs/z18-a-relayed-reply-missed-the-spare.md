# Z18. A keeper's relayed reply never reached a gateway that was on a spare

**Showed.** On real machines with four mailbox servers, or five. A gateway reached only a lane's spares, and the workers had lost just those. The keeper reached every server.
Two routes of six had no answer at that gateway for as long as the cut lasted. Nothing was lost.

**Found by** an independent tester, on real processes.

**Cause.** The keeper heard the call on the spare and [relayed](a130-only-the-keeper-hears-the-workers.md) it, but sent the reply by the hand. Only workers heeded [beckons](m7-deaf-on-a-lane.md).

**Fix.** A gateway or keeper that has lost a hand also [beckons by name](../../mailbox/natsbox/redirect.go) whoever it writes to. If that is a gateway or keeper, it uses the spare as well for 5 s.
Every route of that run was then answered within 1.5 s.

For all of them to heed every beckon would flood a cluster whose servers are really dead. To answer any letter by the spare that it came by would keep a worker in its place that has lost its peers.

**Cost.** Nothing with three servers or fewer. With more, a gateway or keeper has one more subscription on each connection. While it has lost a lane's hand, it sends up to three short letters a second by each spare for each name that it writes to.
An older program neither sends these nor heeds them, so with one at either end the bug is as it was.

**Test.** `natsbox.TestAHubAnswersOneThatHasLostAWholeHand`, which failed without the fix.
