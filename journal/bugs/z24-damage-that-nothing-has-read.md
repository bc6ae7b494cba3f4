# Z24. Damage that nothing has read passes the runbook's gate

**Fixed**, as the last paragraph says. It took values that go bad under a running shard, after its last scrub, and that no node, backup or cleaner reads. The next scrub may be a day away.
Data is lost if that befalls the same table on every disk that is left when the others are lost or replaced. The route then stops, and says so. It gives no wrong answer.

**Showed.** In a test of one disk, which has no doubts an hour after it lost a value. [Z20](z20-one-loss-and-no-scrub.md) shows what follows from a gate that opens too soon.

**Found by** the author of the fix for [Z2](z2-unreadable-tables-counted-as-refilled.md), and by an independent tester.

**Cause.** A disk does not say that a value has gone bad until the value is read.

**What was tried.** Z20 has the whole disk read as soon as any one loss is seen, which leaves only damage that nothing touches. No program can close that: a value can go bad just after any reading of it.
More frequent scrubs would narrow it, at a lasting cost to every disk, and were not built.

**Fix.** [`mayfly safe-to destroy`](../decisions/safe-to-stop.md) has every disk that would remain begin a scrub, waits for those, and only then judges. The scrub drops the files from the page cache first, and renews the checkpoint.
A value can still go bad between that scrub and the disk's destruction, which is one more of the losses that a route must bear.

**Tests.** `diskstore.TestADiskDoesNotVouchForDamageThatNothingHasRead`, and on real processes `e2e.TestTheLastGoodCopiesAreNotSafeToDestroy`.
