# Z74. A follower that had missed nothing was ended with `log_trimmed`

**Showed.** An idle route's log was trimmed whole, and followers began just as its leader was killed. Ten of 1,380 were told that the log no longer reached back so far, though it did. `552bef5` did the same.

**Found by** an independent tester, on real processes.

**Cause.** The new leader named its first index, and trimmed further before the follower read there. The second refusal was passed on unexamined.

**Fix.** The follower reads on from each new first index, for as long as it misses nothing by that.

A follower that asks for the oldest entry can still be ended so at its start, if just that entry is trimmed as it is named. It has then missed one, and is told.

**Cost.** None.

**Test.** `trail.TestAReaderThatMissesNothingOutlastsASecondTrim`. In one run of the first case none of 470 was ended, where three or four would have been.
