# CL6. A burst that fitted got 429s, and so did other customers

**Found by** a model tester, on real processes. On an idle cluster, 489 of 5,000 long holds got 429, though all was over in 0.5 s. So did four of eight commands of 120 KB, and 11 of another customer's 179 holds during a batch.

**Cause.** A leader takes 1 MB of commands, but [the courier's window](../internal/courier/gate.go) counts calls and not bytes. The courier hands the leader's refusal to the caller at once.

**Not yet fixed.** [Limitations](../docs/limitations.md) has the remedy.

**Test.** `sim.TestABurstOfLongWritesOnlyWaits` is expected to fail.
