# A401. After a full restart, a sleeper's move waits for the other sleepers

**Showed** with [250,000 routes](many-routes.md). After a restart in the middle of a drain, 34 moves finished in two minutes.

**Cause.** A move is switched only once most of its route's records are trusted, and after a full restart none is. A sleeper's records rejoin when the keeper's rounds reach it.
Those go in the order of the routes' IDs, and know nothing of a move until it has been switched.

**To try.** Have the steward tell the keeper of a move that lacks witnesses, and visit that route first. A trial that woke each route whose new record was ready passed the test. It had no bound on the routes that it woke, and is not in the code.

**Test.** `sim.TestASleepersMoveDoesNotWaitForTheOthersToCatchUp` is expected to fail. The move waits 50 s, until 22 of 24 routes have caught up.
