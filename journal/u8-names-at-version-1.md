# U8. At version 1 of the ledger, a lost booking's name could lead to another customer's booking

This is fixed wherever Mayfly knows that a route has gone back, and open where it does not. It is what was left of [G1](g1-reused-names.md).

**Showed.** As G1, on a route that had not been upgraded, which includes any that is restored from a backup from before version 2. Indexes and lock tokens came again at any version.

**Cause.** Version 1 names a booking by its index. What a version does can never change, since the log has a digest of it. Nor may Mayfly raise the version unasked,
since until `mayfly upgrade` the older program must be able to take over again.

**Fix.** The index [leaps](../internal/node/floor.go). A leader whose index is below 1,024 times the time of the last such event first logs an entry that lifts it there, and takes a snapshot.

- An accepted loss already made the time the route's term.
- So does the creation of a route whose name has been used before, or of any route once the catalog's own index has leapt.
- `restore` writes the time in the data folder's card, so it serves outside stores too. The seeds hand it to machines that were not restored, and keepers to workers.

The floor stands in the place of the entry's digest. An older program therefore refuses the entry, and does not go on with other indexes.

**What is left.** At version 1 a name can still come again if nobody knows of the loss ([N1](n1-all-who-knew-went-back.md) to [N4](n4-memory-goes-back.md)), or if the event is dated by a clock that is behind the one
that dated the last. All that the programs then read is what they read the first time. Only a leap at every election would need no knowledge, and no older program could run beside that.

**Cost.** After such an event indexes, and names, have sixteen digits. An older program cannot lead between a leap and its snapshot, and makes no leap itself. A route that had a loss accepted under an
older program leaps when it is upgraded. A quiet route in a lifted term leaps again every 512 elections.

**Test.** `e2e.TestNoIndexComesAgainAfterARestoreAnAcceptedLossOrARoutesSecondLife`, `sim.TestSeedsWhoseIndexesLeap`, `rsm.TestTheHistoryAndTheReceiptsOutlastALeapOfTheIndex` and
`server.TestAGroupThatMayHaveANamesakeBeginsInALiftedTerm`. For what is left, `ledger.TestALostBookingsNameLeadsToNoOtherAtVersion1` is expected to fail.
