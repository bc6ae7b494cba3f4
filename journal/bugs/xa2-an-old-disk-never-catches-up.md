# XA2. An old disk filled up, and never caught up

**Found by** a model tester, on real processes. A disk of 200 MB was away while its 120 MB of streams were replaced by as many others. It came back, said `disk full`, and had not caught up after 75 s. Emptied, it refilled in 5 s.

**Cause.** A rejoin copies the new snapshot beside the old, and only [a member that has caught up](../../internal/node/member.go) deletes tables.

**Fix.** A rejoin [gives its record up](../../internal/node/rejoin/room.go) if the shard has refused its copy for three seconds, and a quarter of the record's snapshot is of no use to that copy.
A majority of the other records must be trusted, and each as up to date as this one. It then deletes the tables that the new snapshot lacks, those of earlier copies too, and goes on as on an empty disk.

**Cost.** Until it has caught up, that record counts as one of the two that a route may lose. No format changes.

**Left, by reading.** A follower that falls as far behind with no restart of its shard still needs room for both, until that shard is restarted. And two damaged disks that are over half full each wait for the other before they delete their damaged files.

**Tests.** `sim.TestAnOldDiskCatchesUpInTheRoomThatAnEmptyOneNeeds` and `sim.TestAnOldDiskKeepsItsRecordUntilAMajorityHasItsLog`.
