# Z48. An acceptance orphaned the real ledger, if only a keeper remembered the routes of the wrong disks

**Showed.** As in [Z33](z33-a-remembered-namesake.md), on seven machines. The store machines were rebooted with all their volumes while the front machines ran on, and the loss was accepted at a store machine.
The routes came back empty, and seats were sold again. That took one plain call in twelve, and every call that was interrupted once the catalog's loss had been accepted.

**Found by** an independent tester, on real processes.

**Cause.** The `up` that was asked knew of one history only, so it had nothing to decide. When the catalog served, a keeper gave it the newer entries from memory, before the call had reaffirmed the real ones.

**Fix.** Whoever reinstates first looks for a live group that the catalog or the copies have, and that only its own memory displaces. If that group has a record and the remembered one has none, it forgets its own.
So no record is orphaned, and it does not matter who is first, or whether the call has ended.

We did not give the copies fresh revisions before the acceptance. Those would overrule a later entry in the catalog's best log, and the truth if the acceptance failed and other disks came back.
This rule makes up no revision, and acts only once the catalog serves.

**Cost.** Only where memory and disks disagree so, both groups are inspected. Until all their shards answer, that process reinstates nothing and writes no copy. A keeper of an older program still has the bug.
[Z49](z49-real-disks-one-at-a-time.md) is left.

**Test.** `catalog.TestAKeepersMemoryDisplacesNoGroupThatIsOnTheDisks` and `TestAKeeperForgetsNoGroupThatMayHaveARecord`.
