# BC5. An alarm outlived its scope

**Found by** a model tester. A scope with an alarm was to be retired with its last reply, and that `Replied` broke a limit. The scope went, and its route counted the alarm for good.

**Cause.** The run's writes were discarded, and the clearing of the alarm with them. The scope was then retired all the same.

**Fix.** Since [BC8](bc8-a-recheck-over-a-limit-was-dropped.md) no such settlement is logged. The scope keeps its letter and its alarm until `Replied` gets through, and then both go with it. A count that 0.4.0 has left behind stays, since only the sum is stored.

**Cost.** None.

**Test.** `solo.TestAScopeKeepsItsAlarmAndItsLetterUntilItsLastRepliedHasRun`.
