# TX1. Joined machines stayed on the old database, though every file was right

**Found by** a model tester of [TV4's fix](tv4-a-gateways-old-file-kept-the-old-database.md), which caused it. Each seed logged in under its own role, so their URLs differed. A seat was sold again after a restore.

**Cause.** A contact without shards was no longer asked, and seeds that differ decide nothing.

**The first fix** let that contact decide if the seeds differ. If it was silent or out of date too, the machine still stayed on the old database.

**Fix.** Where the seeds differ, the machine asks one for the boot of its store's stamp, which no copy shares. It takes the first URL that leads to the same boot: its contact's, its own, or a seed's.

**Built, and not kept:** waiting until a seed's shard is seen to count in the database. It passed the test, but took 2.5 s for each URL, and the machine would never have been a witness when those shards were judged.

**Cost.** One call and a read or more at such a start. That machine runs nothing until its shards' databases answer.

**Test.** Two cases of `e2e.TestAJoinedMachineFollowsTheDatabaseThatWasMoved`.
