# TW2. A timer with long names caused an election each second beside full shards

**Found by** a model tester. Its entry did not fit, so each leader fired it and resigned.

**Cause, fix and test** are those of [TW1](tw1-full-shards-ended-a-stream-in-use.md).
