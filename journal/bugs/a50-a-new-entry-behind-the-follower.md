# A50. A follower left out the entries that a rewound log put before its first index

**Showed.** In `trail`'s test, with [U11](u11-follower-without-an-entry.md)'s fix. A log had entries at 1 to 3 and none at 4 to 6, and a follower began at its end, at 7. The log went back to 3 and took four entries.
The follower was shown only the last, and given no error. It was not tried on real processes.

**Found by:** not recorded.

**Cause.** The entry that it knew the log by was still there, or it had none. The new entries came before the index that its caller had asked for, so they were dropped.

**Fix.** A follower remembers how far it has read. An entry that it would drop, at an index that it has seen without one, stops it with `ErrRewound`.

**Cost.** None.

**Test.** `trail.TestAFollowerSkipsNothingInSilence`.
