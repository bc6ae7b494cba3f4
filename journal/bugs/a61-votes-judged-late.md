# A61. A worker that got no votes was moved up to two seconds late

**Showed.** In the simulator, in seed 9 of the test for two workers with no mailbox server in common, once [A24](a24-only-others-know.md)'s fix had reshuffled it. A booking had no answer after five seconds.

**Found by** the simulator.

**Cause.** The keeper judged a candidate only when that worker reported, which may be a second apart. So its wait began half a second after the leader had stepped down, and was found to be over 0.9 s after it was.

**Fix.** Each report has the keeper judge every worker of that crew.

**Cost.** A look at the crew's groups for each of its workers, at each report.

**Test.** `sim.TestTwoWorkersWithNoMailboxServerInCommon`.
