# A401. After a full restart, a sleeper's move waits for the other sleepers

**Showed** with [250,000 routes](../decisions/many-routes.md). After a restart in the middle of a drain, 34 moves finished in two minutes.

**Cause.** A move is switched only once most of its route's records are trusted, and after a full restart none is. A sleeper's records rejoin when the keeper's rounds reach it.
Those went in the order of the routes' IDs, and knew nothing of a move until it has been switched.

**Tried.** A trial woke each route whose new record was ready. It passed the test, but had no bound on the routes that it woke, and did nothing for moves that could not begin.

**Fix.** Each second the steward names the groups that are moving, or that it has found unfit to move. The rounds [take those first](../../internal/keeper/rounds.go).
That only changes the order of work that was waiting, so the bound on visits holds, and a route that cannot catch up is not woken again each second.

**Test.** `sim.TestASleepersMoveDoesNotWaitForTheOthersToCatchUp`. Before the fix its move waited 50 s, until 22 of 24 routes had caught up. The run with 250,000 routes was not repeated.
