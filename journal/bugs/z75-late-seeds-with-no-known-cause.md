# Z75. A rejoin deposes a leader that replays, and other causes of late seeds

This ID first stood for every late seed that was not traced. It now names one cause, which has [a story](#the-stories).

**Showed.** Seven seeds in about 140,000, at `4649c98` and `dcd26a5`, match no other known issue. [soak.md](../decisions/soak.md) says what can be seen in each. None broke a check of safety.

**Found by** the soak.

**Cause.** It was not known at first. In seed 1744975251444441, of three nodes with a shard that keeps restarting, a new leader holds a read while it waits for the time, and is then replaced.

**Fix.** [A replay no longer waits for its flushes](l71-a-leader-whose-copies-lagged.md), so two in a row fit in the five seconds. A rejoin still deposes the leader, since it must raise the term. The figures below are from before the fix.

**Cost.** As L71's.

**Test.** `sim.TestAReplayOutlastsARestartOfAFollowersShard`.

**One of them, traced.** In that seed two of the three nodes share a machine, and the third is rejoining. It has lately told the time, but answers no heartbeat, so each new leader holds the read for 1.5 s in the hope of
another machine's clock. The rejoin deposes the first before then, and the second is killed. A script showed the 1.5 s, but did not reach five, and was not kept.

**The first test** played the late seeds themselves. The [registry](../decisions/registry.md) gave every seed another story, so the two of `dcd26a5` no longer show this, which is no fix.
A soak of 23,716 seeds at `41a46506` broke no check of safety, and found one that is late. In seed 5002176 every host is slow, two shards of three restart, and a worker's life
ends 1.4 s after its rejoin began, and its successor then loses the claim. The registry answers each time in about 0.1 s.

With moves among the faults, a soak of 24,542 seeds at `f5c069a5` broke no check of safety. One was late, 2278211528185286. It was not traced, and [cues](../decisions/round-trips.md) gave it another story.
Of 3,501 seeds at `a7800a68`, 3284156842308271 was late. No cue is sent during its wait.

None of 21,023 seeds at `b43526f5` failed. The first 76,747 seeds of an hour's soak at `143bd44d` broke no check of safety. Five were late. Those and the one above have since been traced:

| seed | what took the five seconds | class |
|---|---|---|
| 970021142545924 | The mail stopped in a rush, and was still 0.4 s behind at the limit. | [O10](../decisions/echoes.md) |
| 970021142518127 | A worker lost its shard while its keeper had lost the launchers. Another keeper covered after 2.7 s, and only then began to watch the shard. | [L43](l43-a-dead-link-after-a-takeover.md), now mended |
| 970021142494523 | On a slow network, a new leader replayed tiny tables for 1.7 s, and was killed. The next began again. | [L5](l5-calls-in-a-row.md) |
| 970021142503078 | On a slow network, a node whose shard keeps restarting rejoined twice. The second time it deposed a leader of 0.3 s, which was replaying tiny tables. | a rejoin ends a young term, as in [L72](l72-moves-wait-in-turn.md) |
| 970021142552593 | The same, by a new worker that knew nothing of the restarts, and so did not wait. | the same |
| 3284156842308271 | On a slow network, the leader waited for clocks, and left a full disk after 1.7 s. Two more workers were moved one after the other. The next leader came after 4 s, and fetched from small tables. | L72 and L5 |

None of 14,179 fresh seeds was late after [the changes to elections](../decisions/echoes.md). That is too few to show a gain.

## The stories

Every change of timing gave the pinned seed another story, so its test failed although nothing was mended. All four seeds whose causes remain now pass in that way. [Scripts](../../internal/verify/sim/replays_test.go) have taken that test's place.

The four have one shape: the network is slow, and a new leader is lost before it serves. So each script kills every worker after 75 bookings, makes every host 60 ms late, and has the next leader replay into tiny tables. One fault comes meanwhile.

| the fault | after, s | a write's wait in 100 seeds, s | late | bug |
|---|--:|---|--:|---|
| none | | 3.5 to 4.1 | 0 | |
| a follower's shard dies | 2 | 3.5 to 4.1 | 0 | |
| that shard restarts | 2 | 5.7 to 6.7 | 100 | Z75 |
| the leader is killed | 3 | 5.3 to 6.6 | 100 | L5 |
| its disk fills, and three followers' machines lose a shard | 3 | 6.3 to 10.7 | 100 | L5 |

**So a shard that restarts does more harm than one that dies.** The second row is an ordinary test, which shows that the others are not late without their faults.
In the seed of the last row that we read, the leader still sat on its full disk two seconds later.
With real tables the first row takes 1.8 to 2.1 s, and a kill of the new leader makes that 2.6 to 2.9.

A first form replayed a burst of random calls. Its length varied too much, so a kill made at most eight seeds of ten late.

**What they leave out.**

- The shard restarts once. In both seeds it kept restarting, and in one its worker was new.
- Of 3284156842308271, only the full disk is staged as a cause. The lost links added just 0.3 s in a trial, and L72's own story has the moves. That seed's wait for clocks is in no story.
  Nor is this: the worker that took over the full disk stood for election, got its pre-votes, and could not store its vote.
- The late seeds from before the table were never all traced, and the code that made them late has changed. They may have had other causes.
