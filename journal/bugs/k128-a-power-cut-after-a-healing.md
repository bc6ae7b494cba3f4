# K128. A power cut just after a seed's healing took 8.3 s (probably fixed)

**Found by** a model tester, in [the independent check](../measurements/independent-check.md). One node of each of many groups first claimed its record after 6 s, all within 0.2 s.

**Cause.** That run was not traced. It fits [RE1](re1-a-shard-waits-for-nothing.md), in which one shard waited 4.8 s for nothing after a restart beside a dead machine.

**Fix, cost and test.** Those of RE1. The first run has not been repeated.
