# A90. An idle gateway's reminders could miss the leader for ever

**Showed.** By reading [A24](a24-only-others-know.md)'s fix, and then in tests. It was never released. A route that had lost a booking would have gone on, although a gateway that knew of it was running.

**Found by** reading. The reader is not recorded.

**Cause.** A reminder went only to the node that the gateway's calls go to. That may be gone for good, or out of the gateway's reach. If it named another leader in a lower term, as a route that has gone back may, it was not believed.

**Fix.** A reminder goes to whichever node was last said to lead, or after silence to the next. A follower passes it on.

**Cost.** Two more messages when a reminder comes to a follower. Each node that is silent puts the stop off by three seconds.

**Test.** `courier.TestRemindersGoOnFromANodeThatIsSilent`, `courier.TestRemindersReachALeaderOfALowerTerm`, and a story in `sim.TestAGatewayThatKnowsOfALostWriteNeedsNoCall`.
