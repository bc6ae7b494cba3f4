# TQ1. Two full disks gave their records up, so one lost disk stopped the route

**Found by** a model tester, on real processes. Another file filled two disks, whose shards then restarted. One more disk was replaced by an empty one, and the route waited for `accept-loss`.

**Cause.** Our fix of [XA2](xa2-an-old-disk-never-catches-up.md) gave up a record whenever its shard refused a copy. It did not ask why the disk was full, or what else was lost.

**Fix.** A record is given up only if the disk has taken part of the copy, so that deleting tables does make room. Every other record must answer and be whole, and those with lower numbers must be trusted, so only one goes at a time.

We also weighed keeping the record's last term and index, so that it need not count as lost. That adds a third kind of record to the rule on which every rejoin rests, and we did not build it.

**Cost.** Beside a dead shard, or if it was full when it came back, an old disk waits until someone gives it room. The one record that is given up still counts as one of the two that a route may lose, until its copy ends.

**Test.** `sim.TestAFullDiskKeepsItsRecord`.
