# OP8. Beside a dead machine, no backup succeeds while routes are being created

**Found by** a model tester, on real processes. With one machine of six off, and a new route every ten seconds, nine backups of nine failed. Each called a healthy route lost. Another model tester found it too, as RE6.

**Cause.** The live shards' dumps are fixed at once. The backup then waits ten seconds for the dead one, and judges the dumps by the routes of that later moment.

**Fix.** Nothing waits for a dead shard between the dumps' moment and the listing of the routes. If a shard fails to begin its dump, the others begin theirs again. The listing calls no shard that is left out.
The tester suggested judging only the routes from before the dumps. That would bring back [M3](m3-created-as-a-backup-began.md). So a route that is created in the very moment of the dumps still fails that backup, with or without a dead machine.

**Cost.** None while every shard answers.

**Test.** `e2e.TestABackupBesideADeadShardOutlastsTheCreationOfRoutes`.
