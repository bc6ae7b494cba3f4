# A27. A leader that reached no peer, and heard one, held up a rejoin for good

**Showed.** A seed of the simulator missed its five seconds. In a test made from it, a write waited a minute in half of 100 seeds, with every shard up.

**Found by** the simulator.

**Cause.** Of three nodes, one was a suspect, and needed the leader to store a new term. The leader did not get that letter. The third node's pre-votes did arrive, so the leader counted a majority
and stayed, and only a node without a leader [reads the terms](l6-deaf-worker.md) in the records. If no call reached it either, nothing made it resign.

**Fix.** A pre-vote shows its sender's term. If that is later than the leader's, the leader takes it up, as it would from that node's answer to a heartbeat. Moving to a higher term is always safe.

**Cost.** None.

**Test.** `sim.TestALeaderThatHearsOnePeerHoldsUpNoRejoin`.
