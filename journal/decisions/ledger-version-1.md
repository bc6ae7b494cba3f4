# No route stays at version 1 of the ledger

**Problem.** Version 1 names a booking by its index alone. If a route went back unseen, an old name led to another customer's booking ([U8](../bugs/u8-names-at-version-1.md)). Version 2 adds a mark, but an old cluster kept version 1, for new routes too, until an operator ran `mayfly upgrade`. The reason was that the older program had to be able to take over again. Programs with different protocol numbers now refuse each other, so that reason has gone.

| option | why not |
|---|---|
| Give version 1 a mark | The log has a digest of what each command did, so no old log would replay. |
| Drop version 1 | The same for every log with entries after its snapshot, and for every old backup. |
| Have `up` run the upgrade once | Commands get in before it, and a route that is down misses it. A restore or an accepted loss can undo it. |
| Raise every machine to its newest version | Users could no longer try a program and take it back. |
| **The machine names a least version, and each leader raises its group to it** | Chosen. |

Only the last was built.

**How it works.** The ledger's `LeastVersion` is 2. A leader that finds its log below that makes all its entries at that version, and logs a tick at once, so an idle route is raised too. Old entries replay under their own version. It does not matter how a version 1 log comes back: no new command can get in without a leader.
The catalog's client raises the version for new routes before it creates or lists any.

**Names.** Every new name has a mark, and no old one has, so an old name finds its own booking or none. Old bookings keep their names, and retries get their first answers. Two histories that had both given out a name under an earlier program still share it.

**Cost.** One index and one snapshot for each old route. Creating routes takes one more read of the catalog.

**Tests.** `sim.TestARouteAtVersion1IsRaisedBeforeItsNextCommand`, `catalog.TestNoNewGroupStartsBelowItsMachinesLeastVersion`, and on a folder from the first release `e2e.TestNoRouteOfAnOldClusterStaysAtVersion1` and `TestOldDataFoldersGiveTheirOldAnswers`.
The simulator's random seeds had run version 1 unless they changed programs. They now run version 2. Its scripted tests keep a ledger that is not raised, since several are about an operator's upgrade.
