# L61. A pre-vote that overtook the keeper's word was dropped

**Showed.** `sim.TestBound/failover_after_a_kill` failed when its seeds were reshuffled. In 9 seeds of 2,000 a failover took up to 202 ms, where 150 are allowed. At `552bef5` it was 6.

**Found by** the simulator.

**Cause.** The keeper tells each follower that the leader is dead. The first to stand could reach two others before that word did. They still had a leader, and dropped its pre-vote. A second candidate then split the pre-votes, and all waited for the next round.

**Fix.** A follower [keeps such a pre-vote](../../internal/node/election.go) until it hears its leader again, and answers it if the keeper's word comes first. To Raft it is a message that was slow. Of 3,000 seeds the longest now takes 121 ms.

**Cost.** None that we saw.

**Test.** `sim.TestAPreVoteThatOvertakesTheKeepersWordIsAnswered`.
