# Y3. On a slow store, `accept-loss` for many routes ran out of time, and accepted nothing

**Fixed.** It came with the fixes for [V10](v10-an-acceptance-threw-memos-away.md) and [V21](v21-too-many-logs-at-once.md).

**Showed.** In a test with stores in memory whose reads take a second. Three disks were lost. The inspection of 50 routes ended within the admin port's minute, and that of 500 did not.
To repeat the call did not help, since nothing is accepted until every route has been inspected.

**Found by** a review.

**Cause.** A stopped route's records were read whole, eight of a shard at a time, however short they were. The acceptance needs three more round trips for each eight, and both had to fit in a minute.

**Fix.** It has four parts. With the first alone, 436 routes of 500 were still stopped after the minute.

- The [gate](../../internal/records/gate.go) counts bytes. A first read asks for 256 KB, so 64 go at a time. Unless that shows the whole record, it is read as before.
- The call may take an hour. Each store call in it has its own limit.
- Over 64 losses are accepted in batches, and each is inspected again when its turn comes. Without that, new workers had claimed the records by then, and a call for 2,000 routes failed after 39 minutes.
  It also keeps an acceptance from acting on what was read long ago.
- A try that gets any route through does not count among the five. Without that, both of two calls on real processes failed: see below.

With store calls of a second and five shards, the loss of 2,000 routes is now accepted in 16 minutes of simulated time.

**What is left.** On real processes, three disks were lost under 150 routes, with 75 nodes a worker and store calls of 0.3 to 0.4 s. Before the fix the call ran out of time, and left 98 routes stopped.
After it, one call accepted all in 162 s. Another ended after 175 s with 47 left, since its bids had lost five times in a row. With the usual store, all were accepted in 6 s, and in 4 s before.
We infer that each try fences some of a worker's nodes, and that its successor then claims all the others. To bid higher is not safe: that a bid loses is what shows that a record may have changed since it was inspected.
To have the keeper start no successors meanwhile is not built.

**Cost.** One more read for a record of over 256 KB, and one more inspection if there are over 64 losses. The answer lists what the first inspection found, and the log what the second did.
A shard that falls silent after the first ends the call with the earlier batches accepted. The command waits an hour for an admin port that hangs, unless it is interrupted. An older program's command still gives up after two minutes.

**Test.** `provision.TestTheLossOfManyRoutesIsInspectedOnASlowStore`, `admin.TestTheLossOfManyRoutesIsAcceptedOnASlowStore`, `admin.TestAnAcceptanceGoesOnWhileEachTryGetsARouteThrough`, `provision.TestALongRecordIsReadWhole`, and two guards.
`admin.TestALossIsAcceptedOnASlowStoreWhileItsWorkerIsReplaced` was expected to fail. It stands in for the successors with claims at a fixed pace.
The shards in V21's test now count bytes too, and show every record as long.

**Closed** by [successions](../decisions/predecessors.md). No bid beats the one that closes a record, and no worker bids for the successor's until it is live. The admin port's batches and tries are gone.
The three tests in `admin` pass, and 2,000 routes still take 16 minutes of simulated time. On real processes, with the figures above and a sixth shard that spared the catalog, one call accepted all 150 routes in 33 s:
see `e2e.TestOneCommandAcceptsTheLossOfManyRoutesOnSharedWorkersAndASlowStore`.
