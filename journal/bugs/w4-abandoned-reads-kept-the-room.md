# W4. Large reads whose callers had gone kept small calls out

**Showed.** By reading [R7](r7-pinned-memory.md)'s fix, and then in a test: two queries fetched 37 MB and were given up. A small query that missed the cache was refused as overloaded for 4.4 s, with nothing else running.

**Found by** reading. The reader is not recorded.

**Cause.** A read's pieces were let go only 5 to 6 s after its last try. Until then they counted against the worker's 32 MiB, and the one call that may fetch beyond that was never tried again.

**Fix.** While the room is full, a read that has all that it asked for, and has not been tried for a second, is forgotten.

**Cost.** Such calls are still refused for one to two seconds. On a worker that is a second late with a read's next try, that read starts again.

**Test.** `rsm.TestQueriesThatWereGivenUpSoonLeaveRoomForOthers`. R7's crowd of scans was not run again on real processes.
