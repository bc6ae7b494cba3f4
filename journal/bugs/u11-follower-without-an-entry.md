# U11. A follower that had yet to see an entry skipped a rewound log in silence

**Showed.** In `trail`'s test. A follower began at the log's end, just after an index with no entry. The log went back and grew again, and it was shown nothing and given no error.

**Found by:** not recorded.

**Cause.** [G4](g4-follower-skips.md)'s fix read the one index before a follower's first, to have an entry to compare. But an entry that only logs the time takes an index and is not listed.

**Fix.** A follower that finds no entry reads from further back, sixteen times as far each time, until it has one or the log begins.

**Cost.** A few more reads when such a follower starts.

**Test.** `trail.TestAFollowerSkipsNothingInSilence`.
