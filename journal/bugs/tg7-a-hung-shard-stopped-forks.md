# TG7. A backup beside a shard that hung failed forks for 10 s

**Found by** a model tester, on real processes. A fork got 503 after 9.7 s.

**Cause.** The backup waited for the shard while it had forks paused.

**Fix.** It first reads from each shard. One that is silent for 2 s is asked for its dump before the pause, and left out if that fails.

**Cost.** A read of each shard, and 2 s more if one hangs. Forks still wait 10 s for a shard that answers the read and then begins no dump.

**Test.** `TestNoForkWaitsForABackupThatIsInterruptedOrHeldUp`. The case "a record refills after its dump has begun" used a paused shard to hold the backup after its dumps began. It now hangs only that shard's control port, which holds it at the same point.
