# A42. An election that a rejoin overtook came up to a second late

**Showed.** In the simulator's seed 3979, once the fix for [A24](a24-only-others-know.md) had reshuffled it. Four shards restarted in a world where every round trip took 120 ms, and a booking had no answer after five seconds.
No record was lost by then. The last rejoin raised the term just as two nodes asked for pre-votes.

**Found by** the simulator.

**Cause.** There were two. Every node granted those pre-votes, and stood back for 0.8 s for candidates that the same rise had already stopped. With that mended, two nodes stood at the same moment and split the pre-votes:
one had seen the old leader go, and the other had just rejoined and left it a turn, though that was the very node that was rejoining.

**Fix.** A node does not stand back for a pre-vote in a term that it has already reached. And it leaves no turn to a peer whose last letter asked for a term.

**Cost.** None was seen. The second change alters that seed from its start, so the seed no longer shows the case.

**Test.** `sim.TestPreVotesThatARejoinOvertakesHoldUpNobody` and `sim.TestNobodyWaitsForARejoiningNodeToStand`.
