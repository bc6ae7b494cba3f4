# TV4. A gateway's old cluster file kept joined machines on the old database

**Found by** a model tester, on real processes. As in [TS1](ts1-joined-machines-stayed-on-the-old-database.md), a seat was sold again after a restore.

**Cause.** That fix took the contact's word first. But a machine without shards never opens its store, so nothing shows that its file is out of date.

**Fix.** Only a contact with shards is asked.

**Cost.** A machine that has joined by any other goes by the seeds' URL, unless it has a `--store` of its own.

**Test.** `e2e.TestAJoinedMachineFollowsTheDatabaseThatWasMoved`.
