# U9. A clock that leapt while it could not be checked expired holds

**Showed.** On real processes, with [U1](u1-one-wrong-clock.md)'s fix. One launcher of five was up, and its machine's `up` was paused while the clock was a year ahead for five seconds.
Of 674 holds for a day 501 expired, and 173 seats were given twice.

**Found by:** not recorded.

**Cause.** While a launcher got no verdict the last one stood, even if the clock had leapt since. Its workers believed the clock after 2.2 s. And a worker that started after the leap had not seen
it, so it would not have waited at all.

**Fix.** A leap of over 1.5 s voids the verdict. The launcher starts no worker until it has a new one, or the clock is back, and ends its workers if that takes 1.8 s. No hold expired in the same case.

**Cost.** A machine whose clock leaps rightly, as after a freeze, loses its workers if its `up`, or all but one of the seeds and keepers, is then silent for 1.8 s. For a launcher that is itself stalled, see [N5](n5-only-clock.md).

**Test.** `launcher.TestALeapThatNobodyCanJudgeEndsTheWorkers`.
