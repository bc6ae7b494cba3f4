# TT3. Deputies sold on beside restored seeds, so a seat was sold twice

**Found by** a model tester, on real processes. The `up` of three seeds hung, and the other two were restored. The old cluster went on selling, as in [K106](k106-old-seeds-sold-during-a-restore.md).

**Cause.** [A38](a38-three-ups-that-hang.md)'s fix. A shard took a restored seed's refusal for silence, and turned to the deputies. Only `up` finds out what a refusal means.

**Fix.** A shard neither uses a deputy nor is one, after any machine has refused its count. That first lasted for ten seconds, which was [TX2](tx2-deputies-sold-again-after-ten-seconds.md). Only a timeout or a failed dial counts as silence.

**Cost.** While every witness's `up` hangs, routes stop if another machine is still joining, or cannot write its folder.

**Test.** `progress.TestThereAreNoDeputiesWhileAMachineRefusesTheCounts`.
