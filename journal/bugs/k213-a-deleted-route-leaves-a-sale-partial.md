# K213. A journey is sold in part if a leg's route has been deleted (open)

**Found by** a model tester, in the manual. Hold a return, delete its second leg's route, and sell. The sale gets `journey_broken`, and the first leg stays sold. A journey that was sold before is not told.

**Cause.** A home sells without asking its legs. A cancelled sailing [tells its homes first](bn1-a-sale-after-a-cancellation-was-partial.md), but a deleted route runs nothing.

**Not built.**

| option | why not |
|---|---|
| A deletion begins an era, so that homes recheck | Eras are kept in the catalog's entries, and this one is dropped, so it needs a new kind of row. The deletion would still be answered before the homes know. And a home cannot tell a leg that has sailed from one that is lost, so closing an old route would break its completed journeys. |
| Undo the sale | Its other legs have been read as sold, and the sale of a change has already freed the old seats. |
| Each sale asks its legs first | Five commits for every sale, not three. |
| A deletion first cancels every sailing that has legs | This would do, but a route could then not be deleted while it, or any home, is down. |

**Remedy.** Cancel a route's sailings before deleting it.

**Test.** `ledger.TestNoJourneyIsSoldOnceALegsRouteIsDeleted` is expected to fail.
