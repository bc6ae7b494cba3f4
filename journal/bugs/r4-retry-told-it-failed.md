# R4. The retry of a saved write was told that it had failed

**Showed.** In `rsm`'s test world, after a thousand values of 500 KB and a new leader: "the call reads more than 32 MiB that is not in memory". That
error says that nothing is remembered of the write. It was not seen on real processes.

**Found by** the first search of `52f117e`.

**Cause.** The search for the request's receipt fetches a small table of each run whole, and reached the limit on what a call may read. The refusal
became a failure before anyone knew whether the ID was new.

**Fix.** A refusal is a failure only once the ID is known to have no receipt. Before that the leader says that it is busy, and the client tries again.

**Cost.** Such a write waits until the tables are in memory or have been merged, even if it is new.

**Test.** `rsm.TestTheRetryOfASavedWriteNeverFailsForReadingTooMuch`.
