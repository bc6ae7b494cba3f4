# WE4. A worker's first message to a route waits for a keeper (open)

**Showed.** Journeys waited 5.4 s while a single machine's only keeper was paused. A model tester staged it: a journey between two routes that had had one took 0.04 s, and a booking 0.01 s.
One to a new route took 5.5 s in a pause of 6 s, and 24.5 s in one of 25 s. Each then succeeded.

**Cause.** A worker's messenger knows no route until a keeper has answered its lookup. Every new worker, and every node that begins to lead on another, may have to ask again.

**What the manual promises.** No answer is wrong, and the wait ends with the fault. But its five seconds ask for a keeper only where workers have died or the route sleeps, and a cancelled leg is to reach its home in five. So this is a bug, and no stated limit.

**Fix.** None has been tried, since each way is a new mechanism and it was found at the end of a release's work:

- *Keepers send every worker the list.* That is 2,000 routes at each launch, on the link that a recovery needs.
- *The gateway sends the legs' groups with the call.* It does nothing for a message that a timer or a new leader sends.
- *The messenger reads the shards' copy of the list.* This looks best, since routes are already found that way while the catalog is down.

[L10](l10-no-keeper.md) would remain: without a keeper, all stops within a worker's life.

**Test.** `sim.TestAMessageFindsItsWayWithoutAKeeper` is expected to fail.
