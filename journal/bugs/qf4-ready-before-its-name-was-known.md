# QF4. A pod was ready before the other machines knew its name

**Showed.** In one run of the chart's tests, `mayfly init` said that a seed did not answer, although all six pods were ready. It changed nothing.

**Cause.** The chart waited for the name servers' caches, but each machine also uses an answer, or an absence, for up to 2 s.

**Fix.** The readiness probe begins 3 s later.

**Test.** `charttest.TestNoPodIsReadyWhileAMachineMayRememberItsOldAddress`.
