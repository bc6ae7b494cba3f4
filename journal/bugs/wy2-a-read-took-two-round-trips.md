# WY2. On PostgreSQL, a route's read waits for other routes' writes (kept, as a price)

**Showed.** With the server 50 ms away and 15 writes a second, the median read took 74 to 98 ms, where 0.2.0 took 55. One client alone did not show it. No answer was wrong.

**Found by** a model tester, in [timing the other ways in](../measurements/other-ways-in.md).

**Cause.** A leader proves that it still leads by tests of claims. On an outside store, the shard held such a test like a read of rows, until every transaction that had begun was witnessed.

**Tried.** A test shows only a counter, so [a patch](../measurements/tests-wait-only-for-bids.patch) has it wait only for bids, as a probe does. The median read then took 58 ms.

**Why that was taken out.** [Another model tester](../measurements/closing-reading-of-the-witnesses-and-stores.md) saw what the wait catches. If the server is resumed from a snapshot of its memory, a zombie's claim is good again there.
A busy shard finds that out at its next write, and a test that waits for that write is not answered. With the patch it passes, and a read can be stale.
An idle shard has that gap anyway, and the manual forbids such a resume. But no protection is given up for speed, however it came about.
