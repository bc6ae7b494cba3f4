# U10. Seeds with the older program vouched for any clock

**Showed.** On real processes, in an upgrade from before [U1](u1-one-wrong-clock.md)'s fix. The launchers were restarted first, and the first one back was a year ahead. Of 619 holds for a day 120 expired, and their seats were given twice.

**Found by:** not recorded.

**Cause.** An older `up` refuses the call for its time. That counted as agreement, or no upgraded launcher could have started.

**Fix.** The refusal has a `Date` header, which tells the time to the second. It counts as any other answer, and the exception is gone. No hold expired in the same case.

**Cost.** Against older seeds a clock may be 2.5 s off before it is outvoted. A wrong machine that still runs the older program checks nothing.

**Test.** `timecheck.TestOnlyMostOfTheClocksOutvoteOne`.
