# A44. A worker that was moved away from a cut waited for a handover across it

**Showed.** In the simulator, in seed 14 of the test for two workers with no mailbox server in common, once other fixes had reshuffled it. A booking had no answer after five seconds.

**Found by** the simulator.

**Cause.** The keeper moved the worker that got no votes, and its successor happened to start on the very machine that it could not hear. So the successor's requests for a handover went unanswered.

**Fix.** While the route is down, the keeper tells such a successor not to wait, as it does when the old worker has lost a shard.

**Cost.** None was seen.

**Test.** `keeper.TestTheSuccessorOfAWorkerThatGetsNoVotesWaitsForNoHandover`.
