# WE4. A worker's first message to a route waited for a keeper

**Showed.** Journeys waited 5.4 s while a single machine's only keeper was paused. A model tester staged it: a journey between two routes that had had one took 0.04 s, and a booking 0.01 s.
One to a new route took 5.5 s in a pause of 6 s, and 24.5 s in one of 25 s. Each then succeeded.

**Cause.** A worker's messenger knows no route until a keeper has answered its lookup. Every new worker, and every node that begins to lead on another, may have to ask again.

**What the manual promises.** No answer is wrong, and the wait ends with the fault. But its five seconds ask for a keeper only where workers have died or the route sleeps, and a cancelled leg is to reach its home in five. So this is a bug, and no stated limit.

**Fix.** Each gateway holds the list, and now answers lookups from it. A messenger asks the gateways for a route that no keeper has placed in 0.3 s. Their word is a hint, as a keeper's first answer is, so it never says that a group is gone.

| other way | why not |
|---|---|
| Keepers send every worker the list | That is 2,000 routes at each launch, on the link that a recovery needs. |
| The gateway sends the legs' groups with the call | It does nothing for a message that a timer or a new leader sends. |
| The messenger reads the shards' copy of the list | A worker would load all of it, to find one name. |

**Cost.** Nothing while a keeper answers. Otherwise, one letter to each gateway from each worker that asks, soon only once a second. [L10](l10-no-keeper.md) remains, and a receiver that sleeps still needs a keeper.

**Tests.** `e2e.TestAFirstJourneyIsSoldWhileTheKeeperIsPaused`, and `sim.TestAMessageFindsItsWayWithoutAKeeper`.
