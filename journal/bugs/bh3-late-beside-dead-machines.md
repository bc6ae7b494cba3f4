# BH3, K250. A restart beside dead machines is late

**Open.**

**Found by** a model tester.

**Showed.** Fifteen machines lost their power, and two seeds stayed dead. On two cores, five routes wrote after 5.1 to 6.5 s. With [BJ1's changes](../decisions/a-restart-in-series.md) they take 4.6 to 7.3 s, so nothing shows.

**Cause.** Each step gives the dead machines its own time. This is one traced cut, on two cores that were full for half of it.

| ends at, s | step | of which waiting for the dead |
|--:|---|---|
| 1.2 | the first question to the seeds | 1 s |
| 1.5 | the machines join | three rounds of 0.1 s |
| 2.2 | processes start, and disks are judged | 0.1 s |
| 2.7 | each shard counts twice | 0.1 s a round |
| 3.5 | the shards' first answers, and the keepers' list | a first look of 0.25 s, another count, and dead chiefs |
| 3.8 | launches | 0.3 s for the dead shards' counters |
| 4.2 | cold starts, claims and logs | 0.3 s for each shard's first canvass |
| 5.0 | rejoins | 50 ms a canvass, and 0.1 s before streaks are read |
| 5.4 | elections and replays | 50 ms a canvass |

**Tried.** Seeds and shards' machines now call every machine as they start, so that all the dead use up their second together. A shard that begins its rounds before its first call may gain 0.4 s more.
Most of the rest is the time in which a machine that knows better can be heard, which we did not shorten.

**Test.** None: it depends on the cores' speed. The waits for the dead come to about 3 s, and half of those are in `up`, which the simulator does not run.
