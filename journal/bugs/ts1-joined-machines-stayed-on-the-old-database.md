# TS1. Joined machines stayed on the old database after a move

**Found by** a model tester, on real processes. A stopped cluster's database was moved, and the cluster file changed. The joined machines started before their contact answered, and their shards went on in the old database. After a restore from the new one's dump, a seat was sold again.

**Cause.** Such a machine went by the settings that it remembered, and never asked again.

**Fix.** Once it is in an instance, and before its shards start, it [asks](../../internal/daemon/inherit.go) its contact and the seeds for their files' stores. It waits until most seeds answer.
To compare the databases' identities would also have caught a cluster file that is out of date. But a machine cannot learn that of a database which is down, and one that is replaced by an empty one gets another.

**Cost.** One round of calls at such a start, or a second if no machine with a file answers and one hangs.

## A machine with a file or a `--store` of its own

That still went by its own word, and so did a joined one if no machine with a file answered. Now every machine with shards on an outside store [compares its stores with the seeds'](../../internal/daemon/samestore.go), and runs nothing while half of them may share another.

- The same servers and database in two URLs settle it. Otherwise the boots of the stamps do. To compare boots always would have kept a machine down with one of its databases, which is ST6.
- A silent seed counts against the machine, so no timeout lets it in.
- It does not demand that most seeds agree with it. Five that each name a database of their own would then never start.
- It waits and logs, and does not exit, since a seed must go on answering the others. It does not follow the seeds either: that would overrule its operator's word.

**Cost.** One round of calls at each start. A machine that spells its servers differently from most seeds runs nothing while its shards' databases are down. A joined machine can no longer have a database that the seeds do not name.
If most seeds are out of date, the cluster stays whole on the old database, and it is the others that complain.

**Tests.** `e2e.TestAJoinedMachineFollowsTheDatabaseThatWasMoved` and `TestAMachineWithAnOutdatedStoreRunsNoShard`.
