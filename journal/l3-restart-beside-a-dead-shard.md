# L3. One dead or full shard, and a restart of others, stops routes until an operator acts

**Open.**

**Showed.** After a power cut, four machines of five came back. No route answered in 30 s. It is the same if the fifth is up with no room at all, and if one shard restarts while two are dead.

**Cause.** With fewer than three trusted records, a rejoin must read all five, and each must store a new term.

**Fix.** None that is safe was found. A booking may be on the missing record and on two that have gone back unseen, which promise 1 allows, and four records cannot tell that from a plain restart. These were thought through:

- *Trust a disk whose count the witnesses confirm.* It may still lack its [last second](n3-the-last-second.md), which is harmless today on two disks.
- *Trust a record whose worker finds it as it left it.* That worker may be a zombie, and the disk may have lost just what its successor wrote.
- *Let a full disk be a witness without storing the term.* It may have room a moment later, and its node then acknowledges in the old term.

A wrong answer is worse than a wait. `mayfly status` and the runbook now name the way out, which is to make room, or to start an empty machine in the dead one's place. A full disk with a few MB left [no longer counts](s5-full-disk-and-a-restart.md).

**Cost.** None.

**Test.** `sim.TestARestartBesideADeadShard`, which is expected to fail, and then takes the way out; `admin.TestSuspectsThatWaitForAShardNameTheWayOut`.
