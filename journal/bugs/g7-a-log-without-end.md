# G7. `mayfly log`, `Route.Log` and `Client.History` did not end on a busy route

**Showed.** At 200 writes a second, `mayfly log` was still going after 30 s, on a log that had some 200 entries when it began.

**Found by** the first search of `52f117e`.

**Cause.** They stopped only at an empty page, and one write for each round trip prevents that.

**Fix.** They stop at the index that the log had when they began. The library's first page tells it, and the Go client asks with a read. Both are linearizable, so no write that was acknowledged before is left out.

**Cost.** One read more for each `Route.Log`.

**Test.** `e2e.TestReadingABusyRoutesLogEnds`.
