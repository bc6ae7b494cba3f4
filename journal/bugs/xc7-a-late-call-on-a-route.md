# XC7. A late deletion took the next route of its name, and a late creation undid a deletion

**Found by** model testers. A `DELETE` that waited at a paused `up` deleted the route that had been made again meanwhile. By reading, a very late letter of a `PUT` made a deleted route again.

**Cause.** Both calls named only a name.

**Fix.** `DELETE /v1/routes/{route}?id=` names the life that it ends, and `mayfly delete` always does so. A call with no `id` cannot be told from a new one, and still deletes whichever route has the name.
A deletion now notes its route's number under the name. A creation already carried the last number that its sender knew, and passes over a name that has been made and deleted since.

At first the command gave no `id` if it found no route, since one may be in the middle of its deletion. That very call could take the next route. Now the 404 names the last life in its `instance`, and the command deletes that. For a name that never had one it sends nothing.
To refuse a `DELETE` with no `id` would have broken every client that follows the manual. An `Idempotency-Key` would not do for the command, since its first try can be the late one.

**Cost.** One key in the catalog for each deleted name. Stored logs have no such key, so they replay as they did.

**Tests.** `TestALateDeletionSparesTheNextRouteOfItsName`, `TestALateCreationDoesNotBringBackADeletedRoute`, `e2e.TestTheCommandNeverDeletesALaterRoute`.
