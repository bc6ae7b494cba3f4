# S16. A crash loop and a retirement each threw an election away

**Showed.** Seed 2591 of `sim.TestSeeds` had no answer in 5 s. Everything was slow, and a shard kept restarting.

**Found by** the simulator.

**Cause.** A new worker did not count the restart that had made its record suspect, so its node raised the term twice before it knew of the crash loop. And a candidate that had its votes was retired, and stopped at once.

**Fix.** A worker that starts on a suspect record counts that as a restart. A candidate that is retired stays to the end of its election, for no longer than a leader would, and hands over if it wins.

**Cost.** The successor of a candidate may wait as long as a leader's. That seed's call is now answered, but only 10 ms within the limit.

**Test.** That seed, which fails with neither change, and with only the first. Each has a story that fails without it: `sim.TestANewWorkerCountsTheRestartOfItsShard` and `TestACandidateThatIsRetiredWinsAndHandsOver`.
`TestACandidateThatIsRetiredDoesNotWaitForEver` is for the cost.
