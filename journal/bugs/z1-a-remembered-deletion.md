# Z1. After an accepted loss, a keeper's memory of a deletion destroyed a route that was serving again

**Showed.** On seven machines, routes were deleted, and the five with shards went back to a snapshot from before that. `accept-loss --all` brought the routes back, and they took bookings.
One gateway answered 404 for them for good. When a front machine was later restarted, four routes of six vanished with those bookings, and their seats were sold again.

One disk did the same with no process's help. After such an acceptance one of the newer disks was put in, and at the keeper's next start its copy of the list deleted a route with a sold seat.
And after a loss had been accepted on unmounted volumes, and a second on the real ones, one volume was not mounted at a later boot. The copy in the folder under it replaced every route with one of another ID, for good.

**Found by** an independent tester, on real processes.

**Cause.** Of two entries the one with the higher revision is right. An entry that outlasted the loss kept its old revision, so whoever remembered the deletion overruled the catalog.
A keeper gives the catalog what it remembers when it first comes to staff it, however late that is.

**Fix.** `accept-loss` settles which routes exist before it lets any go on. It accepts the catalog's own loss first, gives it what the copies and `up` remember, and then has it give every route a new revision.
A remembered deletion gets in before that, and the route does not go on, or it is overruled everywhere. The command is the one that reinstates, so older programs apply it and follow it.
Like every revision after a loss, the new one rests on the clock's not being behind the time of the deletion.

**Cost.** No route's loss is accepted while the catalog does not serve. Its loss must be accepted with theirs, or before, and a keeper must run. The stopped routes are inspected once more, and every shard's copy of the list is written again.

**Test.** `admin.TestALostDeletionNeverStrikesARouteThatHasGoneOn`, `TestARouteWhoseDeletionIsReinstatedFirstDoesNotGoOn` and `TestNoRouteGoesOnWhileTheCatalogIsSilent`. In the first case, all six routes now keep their bookings.
`catalog.TestADiskFromAHistoryThatWasGivenUpChangesNoGroup` has the two cases with a disk. What this fix missed is in [Z8](z8-a-closed-record.md), [Z17](z17-a-late-eraser.md), [Z30](z30-a-list-that-was-not-reaffirmed.md), [Z31](z31-a-route-from-another-history.md) and [Z32](z32-no-reminders-after-a-lost-deletion.md).
