# U13. A follower from beyond the log's end was told that the log was trimmed

**Showed.** In `trail`'s test. A follower began beyond the end of the log. The log grew, and was trimmed up to before the follower's first index. It stopped with "trimmed", though nothing that it had asked for was gone.

**Found by:** not recorded.

**Cause.** Since [U11](u11-follower-without-an-entry.md) such a follower reads and waits at the log's end, to have an entry to compare. A trim beyond that place counted as a loss.

**Fix.** A trim is an error only if it takes an index that is still to be shown.

**Cost.** None.

**Test.** `trail.TestAFollowerSkipsNothingInSilence`.
