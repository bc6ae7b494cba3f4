# L85. The simulator's model took every timer for a lease

**Found by** `sim.TestSeedsWithErrands`. In seed 866 a timer fired on time, 1.2 s after an unconfirmed leap had ended, and the model wanted it put off by that leap.

**Cause.** The model was wrong. [TR3](tr3-another-scopes-lease-delayed-a-timer.md) gave only a lease's timer that delay, as the manual says, and the model kept the earlier rule. No errand has a lease.

**Fix.** The model puts off only a timer that was leapt over, as it did at `6a125c19`. It still demands every outcome exactly.

**Cost.** None.

**Test.** `sim.TestSeedsWithErrands`.
