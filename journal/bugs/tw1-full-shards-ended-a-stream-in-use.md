# TW1. Full shards ended a stream that was in use

**Found by** a model tester of [K122's fix](k122-three-full-shards.md), which caused it. Three shards were full for 30 s, while a client kept appending to a stream with a TTL of 12 s. The stream was deleted.

**Cause.** The leader turned writes away, but a timer's entry was short enough for those disks. It fired on time, so the streams saw no outage.

**Fix.** Timers wait while writes are turned away, as they do while nothing commits.

**Test.** `sim.TestNoTimerFiresWhileWritesAreTurnedAway`.
