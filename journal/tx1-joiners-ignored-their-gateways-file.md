# TX1. Joined machines stayed on the old database, though every file was right

**Found by** a model tester of [TV4's fix](tv4-a-gateways-old-file-kept-the-old-database.md), which caused it. Each seed logged in under its own role, so their URLs differed. A seat was sold again after a restore.

**Cause.** A contact without shards was no longer asked, and seeds that differ decide nothing.

**Fix.** That contact is asked again, and decides if the seeds differ and none names the machine's own URL. If it is silent or out of date too, the machine stays on the old database. No test shows that.

**Test.** A case of `e2e.TestAJoinedMachineFollowsTheDatabaseThatWasMoved`.
