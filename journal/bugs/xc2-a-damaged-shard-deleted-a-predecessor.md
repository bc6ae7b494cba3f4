# XC2. A damaged shard deleted the last copy of a predecessor

**Found by** a model tester, on real processes. A real disk turned up after an accepted loss, with a stamp that did not read and little room. The shard set its files aside, and deleted them 26 ms later.

**Cause.** The answer that a damaged shard goes by weighed only live groups. A predecessor never refills.

**Fix.** The answer now follows [the one rule](xc3-the-sweep-took-a-predecessors-record.md). Files that were set aside stay while a predecessor has a record on the shard, which covers a route between two groups. They also stay while a group that has or had a record there is stopped, and while the catalog is silent. The shard logs why.
It still sets them aside and serves, since to stay down would cost every live route a record.

**Cost.** On a volume with too little room, the refill waits until the predecessor is dropped or the files are moved.

**Tests.** `TestADamagedShardIsToldOfAPredecessorUntilThatIsDropped`, and two more cases in the shard's test of which stores go.
