# TS1. Joined machines stayed on the old database after a move

**Found by** a model tester, on real processes. A stopped cluster's database was moved, and the cluster file changed. The joined machines started before their contact answered, and their shards went on in the old database. After a restore from the new one's dump, a seat was sold again.

**Cause.** Such a machine went by the settings that it remembered, and never asked again.

**Fix.** Once it is in an instance, and before its shards start, it [asks](../../internal/daemon/inherit.go) its contact and the seeds for their files' stores. It waits until most seeds answer.
To compare the databases' identities would also have caught a cluster file that is out of date. But a machine cannot learn that of a database which is down, and one that is replaced by an empty one gets another.

**Cost.** One round of calls at such a start, or a second if no machine with a file answers and one hangs. A machine with a file or a `--store` of its own still goes by that. So does a joined one by its memory, if no machine with a file answers, or the contact is silent and the others differ.

**Test.** `e2e.TestAJoinedMachineFollowsTheDatabaseThatWasMoved`.
