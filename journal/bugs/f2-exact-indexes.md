# F2. The test of the lock example demanded exact indexes

**Showed.** `e2e.TestTheLockServiceExample` failed in 5 runs of 18 on crowded cores, with a history of 1, 3, 5 and 8.

**Found by** the first search of `52f117e`.

**Cause.** The test was wrong. Every command that reaches the log takes an index, a repeat too, and the client repeats a call that is late.

**Fix.** The test still compares the whole output. The first index must be 1, the other three must rise, and the last token must be its command's
index. The library's documents now say that indexes can skip, as the API's did.

**Cost.** None.

**Test.** The same.
