# OP8. Beside a dead machine, no backup succeeds while routes are being created

**Found by** a model tester, on real processes. With one machine of six off, and a new route every ten seconds, nine backups of nine failed. Each called a healthy route lost. Another model tester found it too, as RE6.

**Cause.** The live shards' dumps are fixed at once. The backup then waits ten seconds for the dead one, and judges the dumps by the routes of that later moment.

**Not yet fixed.** `e2e.TestABackupBesideADeadShardOutlastsTheCreationOfRoutes`, expected to fail.

**Test.** It could judge only the routes from before the dumps and those that the dumps list, and not wait for a shard that is listed as dead.
