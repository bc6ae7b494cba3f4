# A18. A witness that came late and knew better was outvoted

**Showed.** By reading, and then in a test. With A2's fix, a witness that had stayed up refused each count, and the shard restarted, was let in by the others, and was refused again, for good.
One that had restarted only logged what it knew.

**Found by** reading. The reader is not recorded.

**Cause.** A minority that has never heard of a disk's last run was taken to have been in a copy of the cluster.

**Fix.** That does not follow if it has heard from the shard in this instance, or if it saw a run go on beyond where the disk ends it. The disk's records then count as lost, so a minority refills and a majority stops.

**Cost.** The routes may by then have sold seats on the old disks too. An operator must then choose between two logs that both have acknowledged writes.

**Test.** `progress.TestAWitnessThatComesLateIsNotOutvoted`.
