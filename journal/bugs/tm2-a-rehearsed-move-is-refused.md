# TM2. After a rehearsal, a single machine's real move is refused

**Found by** a model tester, on real processes. A stopped folder was copied to a new machine, started there, and deleted. The original ran on, and was then moved to that path. All its shards stayed down.

**Cause.** The [landmark](../decisions/landmark.md) remembers the rehearsal's runs, which the real folder lacks.

**No fix is safe.** A stopped folder is copied from X to Y, both run, and X's then takes the place of Y's. Either Y's was the rehearsal, or the cluster had moved to Y and X's was a trial. Every byte is the same, and only the operator knows whose bookings were real.
The second must be refused, or it loses confirmed writes that the machine knows of. So `up`'s log and the runbook name the remedy, which is to delete the landmark.

**Test.** `progress.TestAFolderMovesToWhereItsCopyWasTried` is expected to fail. It also checks the remedy.
