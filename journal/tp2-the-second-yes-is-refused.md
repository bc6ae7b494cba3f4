# TP2. A repeated `--yes` is refused again beyond twenty routes

**Found by** a model tester, on real processes.

**Cause.** Each refusal names, and so shows, only twenty.

**Still open.** No fix has been tried.

**Test.** `admin.TestTheSecondYesAcceptsManyUnshownLosses`, expected to fail.
