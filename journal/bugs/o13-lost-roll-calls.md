# O13. Half of a machine's workers were replaced just after it had recovered

**Showed.** 705 workers on three cores, and the shards killed. Seven seconds later all routes served and the cores had time to spare. In that second the keeper gave up 352 workers that were reporting, and the last route wrote after 12 s.

**Found by:** not recorded.

**Cause.** Once a roll call is open, only its answer counts. During a congestion the keeper's allowance puts off both the repeat of a roll call and the verdict. When quick answers end the allowance, both fall due at once,
so a worker whose first roll call went astray has no time to answer the second. The counts showed 509 roll calls in the second of the verdicts. We did not trace how the first ones were lost.

**Fix.** A repeat that was put off is given 300 ms for its answer. And the allowance counts the time for which the keeper's own letter has been overdue, where it counted only letters that had come back.

**Cost.** After a congestion a dead worker may be given up 300 ms later.

**Test.** `keeper.TestWorkersWhoseRollCallWasLostInACongestionAreAskedAgain`, `TestNoWorkerIsGivenUpWhileTheKeepersOwnLetterIsOverdue`.
