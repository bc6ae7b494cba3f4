# Z24. Damage that nothing has read passes the runbook's gate

**Open.** It takes values that go bad under a running shard, after its last scrub, and that no node, backup or cleaner reads. The next scrub may be a day away.
Data is lost if that befalls the same table on every disk that is left when the others are lost or replaced. The route then stops, and says so. It gives no wrong answer.

**Showed.** In a test of one disk, which has no doubts an hour after it lost a value. [Z20](z20-one-loss-and-no-scrub.md) shows what follows from a gate that opens too soon.

**Found by** the author of the fix for [Z2](z2-unreadable-tables-counted-as-refilled.md), and by an independent tester.

**Cause.** A disk does not say that a value has gone bad until the value is read.

**What was tried.** Z20 has the whole disk read as soon as any one loss is seen, which leaves only damage that nothing touches. No program can close that: a value can go bad just after any reading of it.
More frequent scrubs would narrow it, at a lasting cost to every disk, and were not built.

**What to do.** Before you give up a disk that still works, restart the other shards one at a time, and wait for the gate after each. A restart has the disk read through. Keep the old disk until the refill is over.

**Test.** `diskstore.TestADiskDoesNotVouchForDamageThatNothingHasRead` is expected to fail.
