# RE4. At full launchers beside a dead shard, mixed crews each served a part of their routes

**Found by** a model tester, on real processes. 24 routes in eight repacked crews lost three launchers of five and one shard of six. The 22 places that were left fit the catalog and 12 routes, and 10 wrote.

**Cause.** At first it was [A430](a430-every-worker-remembers.md). What that fix left is another matter. The dead shard has a different node of each route, so such a crew needs four workers.
With three it serves one or two of its routes, and a crew that served any route never gave up a place that it needed.

**Fix.** In [the order of places](../decisions/one-order-of-places.md), such a crew gives its workers to those above it if more routes then serve than before.

The tester's fix was to have a worker store its saved tail on the other records, and then go. It was not built: since A430 those workers go anyway, and it needs a partition that is not the node's own.
Workers still stay beside two dead shards, or a restarted one.

**Tests.** `plan.TestScripts/routes`. The tester's script gave 17 and 18 of 24 routes in two runs with the fix.
