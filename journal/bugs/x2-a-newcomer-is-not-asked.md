# X2. A candidate never asked a worker that had started after it stood

**Showed.** In the simulator, such a group lost a round of its election. On a slow store that is a second of the five.

**Found by:** not recorded.

**Cause.** Raft asks for each vote once, and that letter had gone to a worker that was dead.

**Fix.** A candidate that is greeted by a node whose vote it lacks asks again. The request is the same as the first, and like that waits until the term is stored.

**Cost.** One letter.

**Test.** `sim.TestACandidateAsksANewcomerForItsVote`.
