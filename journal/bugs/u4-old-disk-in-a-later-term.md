# U4. A wrong clock at one accepted loss let one old disk undo later writes

**Showed.** A loss was accepted on a machine that was a day ahead, and then a second one by a right clock. One disk from in between came back. It was found behind, and its log
was copied to the other four all the same: 94 holds of 106 were lost.

**Found by** the first search of `52f117e`.

**Cause.** An acceptance takes its term from the clock, so the old disk had the later term. `rejoin.best` let a lost record have the best log.

**Fix.** A rejoin takes no log from a lost record, and a lost record does not keep its own. The records that are not lost are a majority, so it needs none. The model has the rule, and a fault that brings such a disk back.

An acceptance does need those logs. So it provisions the best record first, and a rejoin starts again if a record was marked or provisioned between its two reads.
A first fix let lost logs count while any record was provisioned. One node that had yet to run would have kept that open.

**Cost.** An acceptance makes three more store calls in a row. Where more than a minority have lost something, and some of them unseen, a lost record's log no longer makes up for them.

A paused *leader* from between the two acceptances has the later term too. So a worker that finds its record lost stores the term that it remembers, and the acceptance goes above that.
That leaves one way, which is [A25](a25-only-a-paused-leader-knows-the-term.md): all five disks go, and so do the other four workers before the shards are back, while that leader stays paused until after the acceptance. That has since been closed.

**Test.** `provision.TestADiskFromBeforeAnAcceptedLossUndoesNothing`, `TestAnAcceptanceThatIsCutShortGivesUpNoMoreThanItSaid`, the stories *acceptance overtakes a rejoin* and *leader from before an accepted loss*,
and the model's *lost logs are not taken*.
