# K109. PostgreSQL failed over to an old copy that had the standby's name

**Found** by a model that listed the manual's caveats as bugs. Last night's backup of the standby has its name, and the note that commits wait for it. So the store's checks pass once it is promoted.

**Cause.** Nothing in that copy shows what came later. The true standby has the same bytes if the primary died just after the copy was made, and then it must serve. So no check of the database alone can help, and we deleted a test that asked for one.

**Fix.** The knowledge lies outside the database: [each answer waits until witnesses have saved its step](../../docs/internals/witnesses.md). The shards find the copy behind before they answer anything from it, if it lacks even one write.
Routes wait, and go on with every booking once the true standby is promoted. The same check meets two servers that fail over together under `failover=minority`, which we have not staged. What is left needs the data folders to go back too, and is N3.

**Cost.** None beyond that of those steps.

**Test.** `e2e.TestAnOldCopyWithTheStandbysNameSellsNothing`, on three real servers. At `6a125c19` the copy was noticed too, since it was seconds old, but in two runs of three the route stayed down on the true standby.
