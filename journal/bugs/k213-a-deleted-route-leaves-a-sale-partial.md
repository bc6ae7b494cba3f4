# K213. A journey was sold in part if a leg's route had been deleted

**Found by** a model tester, in the manual. Hold a return, delete its second leg's route, and sell. The sale got `journey_broken`, and the first leg stayed sold.

**Cause.** A home sells without asking its legs. A cancelled sailing [tells its homes first](bn1-a-sale-after-a-cancellation-was-partial.md), but a deleted route runs nothing.

**Fix.** The gateway speaks for it. Before a sale it reads the IDs of the held legs' routes, and compares them with those that the catalog lists as deleted. For such a leg it writes the command that follows word of a cancellation, so the journey is released and the sale gets `wrong_state`.

A deletion is answered 1.5 s after the catalog has it. So a list whose read began less long ago has every deletion that has been answered. A gateway whose list is older asks the catalog and the leg's route at once. Either answer will do, since a deleted route gives none. With neither, the sale is refused undecided.

The model of journeys has that word as a step, at any time after a deletion, and keeps its promises. It leaves out the gateway's list, which the tests below cover.

| other option | why not |
|---|---|
| A deletion begins an era, so that homes recheck | The deletion would still be answered before the homes know, and every sleeper would wake. |
| Undo the sale | Its other legs have been read as sold, and the sale of a change has already freed the old seats. |
| Each sale asks its legs first | Five commits for every sale, not three. |
| A deletion first cancels every sailing that has legs | A route could then not be deleted while it, or any home, is down. |

**Cost.** Once a cluster has deleted any route, each sale of a journey takes one more read. While the catalog is down it takes another for each leg, and is not logged while a leg's route is down too. Nothing that is stored changes.

**What stays.** A sale that races the deletion gets `journey_broken`, as one that races a cancellation does. A journey that was sold before is not told. Its home cannot tell a leg that has sailed from one that is lost, so closing an old route would break its completed journeys.

**Tests.** `api.TestNoJourneyIsSoldOnceALegsRouteIsDeleted`, which replaces the ledger's of that name, `api.TestASaleNeedsWordFromTheCatalogOrItsLegs`, `catalog.TestAWatchKnowsWhetherItHasEveryDeletionThatIsAnswered` and `e2e.TestAJourneyIsReleasedIfALegsRouteIsDeletedBeforeItsSale`.

**A model tester then found one more way (DC1), which is open.** A change that keeps or amends a leg on the deleted route is sold with 200. Kept legs are not checked, since one may have sailed before its route was deleted.
`api.TestNoChangeIsSoldThatKeepsALegOnADeletedRoute` is expected to fail.
