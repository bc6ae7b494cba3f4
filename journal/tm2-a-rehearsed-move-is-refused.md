# TM2. After a rehearsal, a single machine's real move is refused

**Found by** a model tester, on real processes. A stopped folder was copied to a new machine, started there, and deleted. The original ran on, and was then moved to that path. All its shards stayed down.

**Cause.** The [landmark](landmark.md) remembers the rehearsal's runs, which the real folder lacks.

**Open.** The machine sees just the same when a trial's folder is put in the real one's place, and that must be refused: it would lose confirmed writes, as in [N1](n1-all-who-knew-went-back.md). So `up`'s log and the runbook name the remedy, which is to delete the landmark.

**Test.** `progress.TestAFolderMovesToWhereItsCopyWasTried` is expected to fail. It also checks the remedy.
