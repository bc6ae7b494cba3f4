# TP2. A repeated `--yes` is refused again beyond twenty routes

**Found by** a model tester, on real processes.

**Cause.** Each refusal named, and so noted, only twenty.

**Fix.** It names twenty, counts the rest, and notes them all.

**Cost.** The second `--yes` accepts routes that were only counted. The refusal says how to see them.

**Test.** `admin.TestTheSecondYesAcceptsManyUnshownLosses`.
