# K148. A late deletion with no ID takes the next route of its name

**Found by** reading, and then staged by a model tester on real processes. A `DELETE` that was repeated with its `Idempotency-Key` took the route that had been made meanwhile.

**Cause.** This is left of [XC7](xc7-a-late-call-on-a-route.md). The call names only a name, and its key is ignored.

**Still open. No fix has been tried.** The catalog could keep the keys of deletions. A call with neither a key nor an ID cannot be told from a new one.

**Test.** `admin.TestARepeatedDeletionSparesTheNextRouteOfItsName`, expected to fail.
