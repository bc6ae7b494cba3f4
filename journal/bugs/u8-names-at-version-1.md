# U8. At version 1 of the ledger, a lost booking's name could lead to another customer's booking

This is fixed: see the last paragraph. It is what was left of [G1](g1-reused-names.md).

**Showed.** As G1, on a route that had not been upgraded, which includes any that is restored from a backup from before version 2. Indexes and lock tokens came again at any version.

**Found by:** not recorded.

**Cause.** Version 1 names a booking by its index. What a version does can never change, since the log has a digest of it. Nor may Mayfly raise the version unasked,
since until `mayfly upgrade` the older program must be able to take over again.

**Fix.** The index [leaps](../../internal/node/floor.go). A leader whose index is below 1,024 times the time of the last such event first logs an entry that lifts it there, and takes a snapshot.

- An accepted loss already made the time the route's term.
- So does the creation of a route whose name has been used before, or of any route once the catalog's own index has leapt.
- `restore` writes the time in the data folder's card, so it serves outside stores too. The seeds hand it to machines that were not restored, and keepers to workers.

The floor stands in the place of the entry's digest. An older program therefore refuses the entry, and does not go on with other indexes.

**A clock that is behind** the one that dated the last event made no leap, or too short a one. An event is now [dated](../../internal/proto/state/floor.go) after every earlier one that shows: in the terms of the records that are left, in the card, or
in a backup's dumps and manifest. Such a clock cannot say how long ago that was, so the date is put 12 to 25 days after it, which is over 10^12 indexes.

**What else shows a date.** Three cases could be told, and at first were not. [Now they are](../../internal/records/reached.go).

- *A deleted route's term was erased with it.* Each record whose indexes had leapt now leaves one item, with how far they had come. The next life reads a majority of the last one's records, erased or not.
- *An older program's backup has no time of a restore, and an outside store has no dumps.* A snapshot's manifest has its index and logged time. `restore` reads those in the dumps, and `up` reads an outside store as the restored cluster first starts.
  Only the seeds' dates count, and a machine reads only its own dumps. So the manifest has the last date in any, and each machine reads every outside store that it reaches.
  An older program's manifest has no such date, and a store may be out of every seed's reach. There each machine raises the term of its own records to its date, if that term is an earlier date. Their routes then leap by the term.
- *A clock that read within 10 s before the last event, or just after it, was believed.* It no longer is if a snapshot, or the time of the backup, shows that it is behind. Nor is a right clock that has only just passed a date that was put ahead.

**What kept a route at version 1 needlessly.** An accepted loss could take the upgrade with it. The admin port now orders it again, to the version that the catalog has. If that fails it says so in the log, and `mayfly upgrade` counts the route as behind.
A catalog that was rebuilt took the version of its oldest route for new ones. It now takes the highest that a route was made at. A new cluster begins at version 2. The rest is as it must be: until the operator's word, the older program must be able to take over,
and a backup or a copy of the list from before that word shows nothing of it.

**What is left.** At version 1 a name can still come again in these cases.

- *Nobody knows of the loss* ([N1](n1-all-who-knew-went-back.md) to [N4](n4-memory-goes-back.md)). The programs read what they would after a plain restart. Only a leap at every election would need no knowledge, and no older program could run beside that.
- *The clock is behind the last event's date, which may itself have been put ahead, and nothing shows that event:* the backup is from before it, or every record that had it is gone. All that the programs then read is what they read in a history
  without that event, so no date that they choose is sure to be later.
- *The clock reads near the last event, is really behind, and nothing that is left is from later.* They read what they would if that event had only just been. We built the rule that such a clock is never believed. With right clocks alone, a second event
  5 s after the first was then dated 17 days ahead, and a third, a minute later, that knew of neither went on from far below it. That holds for any rule: for one that knows nothing to pass one that leapt for a month's worth, floors would have to rise
  by that much in 10 s, and would reach 2^53 in three weeks.
- *An older program has a part in the event.* If it carries the event out and leads afterwards, none of our code runs. If it only leads, it cannot be made to leap, only to refuse. We built that, by putting the leap in the records' logs at the event. With the workers
  of the first release, a route that was made again then answered nothing in the 50 s that we watched, and would not until they were replaced. That breaks the five seconds, and the way back from an upgrade, for every such route, whether or not anyone holds an old name.
  Without it, the same route gave out index 1 again. So finish an upgrade before a restore, an acceptance or a second life.

A route's dates run out in 2213, where its indexes would near 2^53: after some 3,600 events in a row that were each put ahead, or over 500 from a clock that read 2179 or later.

**An `up` that ended before a restored cluster had first started** was one such event, with outside stores on several machines and a clock that is behind: the next found the terms that it had raised. On real processes the date was 61 days ahead in the second round of starts.
The card now [says](../../internal/daemon/restore.go) to which date they are raised, before any is, and records whose latest date is just that show no event. Another machine's raised terms still count as one, but only once. An older program drops that member from the card, which costs one more event.

**Cost.** After such an event indexes, and names, have sixteen digits. An older program cannot lead between a leap and its snapshot, and makes no leap itself. A route that had a loss accepted under an
older program leaps when it is upgraded. A quiet route in a lifted term leaps again every 512 elections. A backup's manifest has two more members, which older programs ignore.
A deleted route whose indexes had leapt leaves eight bytes on each shard, and its name is not made again while most of those shards are down, unless another was told of its deletion: see [Y1](y1-a-used-name-waits.md) and [Y2](y2-no-room-for-a-date.md). No shard is ever retired, and an empty one in the place of a dead one ends that wait. `restore` reads each dump once more, and the first `up` after it reads every record's head in an outside store.

**Test.** `e2e.TestNoIndexComesAgainAfterARestoreAnAcceptedLossOrARoutesSecondLife`, `sim.TestSeedsWhoseIndexesLeap`, `rsm.TestTheHistoryAndTheReceiptsOutlastALeapOfTheIndex` and
`server.TestAGroupThatMayHaveANamesakeBeginsInALiftedTerm`.
For clocks that are behind, `provision.TestAClockThatIsBehindGivesNoIndexOutAgain` and `backup.TestARestoreByAClockThatIsBehindIsDatedAfterWhatItsBackupShows`. `e2e.TestEachEventIsDatedAfterTheRestoreInTheCard` follows the card's date into a backup, a new route and an acceptance.
`steward.TestALifeIsDatedAfterThoseThatWereErased`, `state.TestAnEventIsDatedAfterAllThatASnapshotImplies`, `catalog.TestAnUpgradeThatAGroupShowsIsReinstated` and the six in `e2e/dates_test.go`.

**Closed.** [No route takes a command at version 1](../decisions/ledger-version-1.md) any more, so every new name has a mark, and no old name has one. `ledger.TestALostBookingsNameLeadsToNoOtherAtVersion1` passes. An index can still come again after a loss that nobody sees.
