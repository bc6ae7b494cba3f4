# ZM2. A cluster that is short of processor time recovers late

**Open.** It was seen when `chaos`'s tests began to place ten orders a second, which doubles a small cluster's load.

**What happens.** On one shared core, 25 workers and their servers take up to 9.3 s to write after their shards restart. The promise is 5 s. No answer was wrong.

**Tried.** [The trace](../measurements/where-a-recovery-goes.md) found no single cost. Two savings did not show above the noise.

**No test shows it,** since it depends on the machine's speed. The tests of `chaos` [now have two cores for each cluster](../decisions/real-day.md#the-tests-of-chaos-had-no-core-to-spare).
