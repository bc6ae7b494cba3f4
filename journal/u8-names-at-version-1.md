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

**A clock that is behind** the one that dated the last event made no leap, or too short a one. An event is now [dated](../internal/proto/state/floor.go) after every earlier one that shows: in the terms of the records that are left, in the card, or
in a backup's dumps and manifest. Such a clock cannot say how long ago that was, so the date is put 12 to 25 days after it, which is over 10^12 indexes.

**What is left.** At version 1 a name can still come again if nobody knows of the loss ([N1](n1-all-who-knew-went-back.md) to [N4](n4-memory-goes-back.md)), or if the clock is behind the last event's date, which may itself have been put ahead, and nothing shows that event: the backup is from before it,
or every record that had its term is gone. All that the programs then read is what they read in a history without that event, so no date that they choose is sure to be later. Only a leap at every election would need no knowledge, and no older program could run beside that.

A route's dates run out in 2213, where its indexes would near 2^53: after some 3,600 events in a row that were each put ahead, or over 500 from a clock that read 2179 or later.
An event while an older program still runs may bring no leap.
Three narrow cases could be told, and are not. A deleted route's term is erased with it, and the catalog does not keep it for the next life. A backup of an outside store has no dumps to show terms, and an older program's has no time of a restore.
And a clock that reads within 10 s before the last event, or just after it, is believed: if it is really behind, the leap may fall short of what was given out since.

**Cost.** After such an event indexes, and names, have sixteen digits. An older program cannot lead between a leap and its snapshot, and makes no leap itself. A route that had a loss accepted under an
older program leaps when it is upgraded. A quiet route in a lifted term leaps again every 512 elections. A backup's manifest has one more member, which older programs ignore.

**Test.** `e2e.TestNoIndexComesAgainAfterARestoreAnAcceptedLossOrARoutesSecondLife`, `sim.TestSeedsWhoseIndexesLeap`, `rsm.TestTheHistoryAndTheReceiptsOutlastALeapOfTheIndex` and
`server.TestAGroupThatMayHaveANamesakeBeginsInALiftedTerm`.
For clocks that are behind, `provision.TestAClockThatIsBehindGivesNoIndexOutAgain` and `backup.TestARestoreByAClockThatIsBehindIsDatedAfterWhatItsBackupShows`. `e2e.TestEachEventIsDatedAfterTheRestoreInTheCard` follows the card's date into a backup, a new route and an acceptance. For what is left, `ledger.TestALostBookingsNameLeadsToNoOtherAtVersion1` is expected to fail.
