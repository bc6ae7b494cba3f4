# F7. The test of a bad call demanded exactly two panics

**Showed.** `e2e.TestOneBadCallHarmsNoOther` failed once on a very busy machine. With the mailbox servers held up for 300 ms just after its query
had left, it failed 3 runs of 4, with three panics counted.

**Found by** a test that failed, on real processes.

**Cause.** The test was wrong. The client repeats a call that is late, a call that panics is not logged, and so the machine panics again. The count was true.

**Fix.** The test's machine says each time that it panics, and the counter must equal that. There must be two panics, and at most one more for each 100 ms
that the calls took. The runbook says that a repeat counts.

**Cost.** None.

**Test.** The same. Held up in that way, it passed 4 runs of 4.
