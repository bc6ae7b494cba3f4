# TX2. An old cluster sold again ten seconds after its restored seeds had stopped

**Found by** a model tester of [TT3's fix](tt3-deputies-sold-beside-restored-seeds.md). The seat had been sold by the new cluster too.

**Cause.** A shard whose `up` hangs forgot a machine's refusal after ten seconds, and turned to the deputies. So a timeout granted.

**Fix.** It remembers the refusal until its own `up` answers.

**Cost.** A connection that breaks amid such a call counts as a refusal too, so that shard then waits for some witness's `up`.

**Test.** `progress.TestThereAreNoDeputiesWhileAMachineRefusesTheCounts`.
