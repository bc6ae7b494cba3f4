# OP4. While routes slept, `mayfly upgrade` raised a version that most workers lacked

**Found by** a model tester, on real processes. One machine of five had the new program, and led the catalog.

**Cause.** The program of the catalog's leader spoke for every sleeper.

**Fix.** One route of the state machine speaks for them, and only if all of its workers have said what they have. If none is awake, one is woken with a read of its log. If they do not all say within six seconds, the upgrade is refused.
To ask all the catalog's workers would take a new report, and they may run a program that has been replaced since.

**Cost.** `GET /v1/state-machines` can wake one route of each state machine. As without sleep, a machine that runs no worker of those routes is not asked.

**Test.** `TestSleepersAreNotUpgradedBeyondTheProgramThatWouldWakeThem`.
