# XA2. An old disk filled up, and never caught up

**Found by** a model tester, on real processes. A disk of 200 MB was away while its 120 MB of streams were replaced by as many others. It came back, said `disk full`, and had not caught up after 75 s. Emptied, it refilled in 5 s.

**Cause.** A rejoin copies the new snapshot beside the old, and only [a member that has caught up](../internal/node/member.go) deletes tables.

**Not yet fixed.** [Limitations](../docs/limitations.md) has the remedy.

**Test.** `sim.TestAnOldDiskCatchesUpInTheRoomThatAnEmptyOneNeeds` is expected to fail.
