# TT4. One flipped bit in `progress.deputy` kept its machine from starting

**Found by** a model tester, on real processes, long after the [hang](a38-three-ups-that-hang.md) for which the file was written.

**Cause.** A machine that may have forgotten something must not testify, and this file had no spare.

**Fix.** It holds its contents twice, as `progress.steps` does. To remove it once `up` has caught up would race with the deputy.

**Cost.** A few hundred bytes.

**Test.** `progress.TestADeputysFileOutlivesAFlippedBit`.
