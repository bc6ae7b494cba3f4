# WB3. A new leader's timer waited for the next tick

**Found by** running `sim.TestATimerWakesItsRoute` in more seeds. In 7 of 120 runs, the timer was 0.6 to 0.9 s late, where the test allows half a second. The product was wrong, and the test had passed by luck.

**Cause.** The route woke on too few machines to know the time. Its leader asked the shards at its first tick, and did not look at its timers again until the second.

**Fix.** A leader that has timers and lacks the time looks again 300 ms after the tick, when the shards have answered. In 600 runs, the latest was then 165 ms late.

**Test.** The same, with the same limit, in 30 seeds where it had two.
