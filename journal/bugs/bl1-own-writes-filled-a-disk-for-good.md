# BL1. A cluster's own writes filled its disk, and it never got the room back

**Found by** a model tester, on real processes. 128 producers appended to streams on one machine with a disk of 2 GB, and the workers were killed while it was full. With 0.3 MB free and hundreds in garbage, no route answered again.

**Causes.** There were three.

1. A node read its shard's word on the room only once a second, and a second of such a flood is more than the mark keeps.
2. Garbage went only by a drain, which takes room first. Each of the five shards counted on all that was free, and all stopped unfinished.
3. Claims then took the room of a checkpoint, so no log file could go either.

**Fix.** A node's next message says that its disk is low. A low disk [punches holes](../../store/diskstore/hollow.go) in its garbage, which needs no room, and an unfinished drain gives back what it took. Claims stop above the room of checkpoints and drains. [The decision](../decisions/holes.md) has the options and the runs.

**What is left.** Nothing bounds the bytes that are under way when the mark is reached, so a larger flood can still fill the disk for a moment. A file system with no holes has only the first and the last fix.

**Cost.** An atomic load for each message between nodes. Files on a low disk become sparse, so their sizes overstate the room that they take. A full disk refuses claims with a checkpoint's room and 1.5 MB left, where it was 256 kB. Terms had stopped above that already.

**Tests.** `diskstore.TestStoresThatHaveFilledOneDiskGetTheirRoomBack`, `diskstore.TestAHoleSparesWhatIsBeingRead`, `diskstore.TestRandomCrashesAmidHoles` and `sim.TestALeaderHearsOfLowDisksWithinOneWrite`.
