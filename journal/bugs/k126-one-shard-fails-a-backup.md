# K126. One shard that hung amid its dump failed the whole backup

**Found by** a model tester, in the manual's list of limits. A test then staged it with a relay that stops after 600 bytes.

**Cause.** A shard that was down at the start was left out. One that failed a moment later ended every dump, and a series then had no backup for as long as that went on.

**Fix.** A shard whose connection breaks or stalls is left out too, and the routes are judged by the other dumps. Errors of the backup's own disk still fail it.

**What stays.** A series takes one backup at a time. So the next waits for a full copy, and for a minute on a shard that hangs. The manual's bound is the interval plus one backup's time, which holds.

**Tests.** `e2e.TestASeriesDoesWithoutAShardThatHangsAmidItsDump`, `e2e.TestABackupOutlastsOnlyAMinorityThatDiesAmidItsDumps`.
