# K148. A late deletion with no ID takes the next route of its name

**Found by** reading, and then staged by a model tester on real processes. A `DELETE` that was repeated with its `Idempotency-Key` took the route that had been made meanwhile.

**Cause.** This was left of [XC7](xc7-a-late-call-on-a-route.md). The call named only a name, and its key was ignored.

**Fix.** The catalog [acts once for each key](../../internal/catalog/once.go), and notes the key in the same command. A try that finds no route, or a deleted one, uses its key up too, since its late twin is as deadly.
A late `PUT` had the same mistake, and made a deleted route again. With a key it now gets 410.

The receipts that every command has would not do. They need each try to send the same bytes, and a deletion's command names the route that its sender has found.

A call with neither a key nor an ID has the very bytes of a new one, which must delete. So no fix exists for that.

**Cost.** A row in the catalog for each key, and one new command. A restore founds a new catalog from the list of routes alone, and so forgets the keys. An ID outlasts it.

**Test.** `admin.TestALateCallWithAKeyChangesNoRoute`.
