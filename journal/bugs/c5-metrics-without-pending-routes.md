# C5. The metrics left out a route that waits for its records

**Showed.** A route was created while a shard was down. `mayfly status` had 2 of 3 routes serving, and the metrics 2 of 2, so no alert could fire.

**Found by** the first search of `52f117e`.

**Cause.** `mayfly_routes` counted the groups that the keeper's core is told of, which are the live ones.

**Fix.** The keeper's process adds those that are pending.

**Cost.** None. Such a route has no cause in `mayfly_routes_down`, and `mayfly status` says why it waits.

**Test.** `e2e.TestTheMetricsCountARouteThatWaitsForItsRecords`.
