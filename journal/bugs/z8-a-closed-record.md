# Z8. One disk that remembered a lost deletion stopped its route at the next restart

**Showed.** A route was deleted, the disks went back, and the loss was accepted, so the route served again. Then one of the newer disks was put in. Its node never refilled, and
`mayfly status` said that its workers die as they start. After a restart of `up` the route never served, although four records were intact.

**Found by** an independent tester, on real processes.

**Cause.** An eraser closes a partition with the last incarnation that there is. The keeper bid one more, which is 0, and lost. It kept that counter even when the disk was changed.
After a restart every record is suspect, so a rejoin needs each to store a new term, and a closed one can store nothing.

**Fix.** The partition stays closed: the fence is what keeps a deleted route from answering. A rejoin takes a closed record for an empty one that shows every term. The term is asked for
so that the node acknowledges nothing of an earlier one, and this node can acknowledge nothing. It counts as lost, so a route whose majority is closed waits for ever, as a deleted one must.
What an eraser has left there, which could not be marked as behind, is no longer taken for a log. `accept-loss` passes over a closed record, and refuses a route whose majority is closed.

A keeper that has found a record closed for some seconds gives its node no bid. The node stays, names the disk and [the way out](../../docs/operate/lost-disks.md#a-closed-record), and leaves when the disk is changed.

**Cost.** The route has one record fewer until an operator empties that disk. An older worker still waits for the closed record, and an older keeper must be restarted after the disk is changed.

**Test.** `e2e.TestOneDiskThatRemembersALostDeletionStopsNoRoute`, `keeper.TestANodeWhoseRecordWasClosedIsStaffedOnItsNextDisk`, `provision.TestARejoinNeedsNoTermOfAClosedRecord` and the three after it.
