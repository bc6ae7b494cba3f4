# One model of health

## The problem

Each rare miss of the 5 s had been mended with one more condition ([soak.md](soak.md)). A leader gave way for nine reasons. Seven things judged whether
a shard answers, and a host could carry four kinds of mark. Nobody could change one without a soak, and none would notice a part that is 60 ms late.
[The manual](../../docs/internals/health.md) says what took their place. [slow-workers.md](slow-workers.md) has what was then built on it.

| in `node`, `keeper`, `worker`, `courier` and `health` | `64985a6` | `4935a2e` |
|---|--:|--:|
| reasons for a leader to give way | 9 | 6, of which slowness is new |
| things that judge whether a shard answers | 7 | 3: the worker's gauge, the log's oldest unstored change, the keeper's prober |
| kinds of mark on a host | 4 | 1 score |
| constants that are durations, with `worker/crew` | 80 | 55 |
| durations written as numbers | 80 | 33 |
| lines, without `worker/crew` and the keeper's edges | 6,366 | **6,758**, without the files of later features |

**The lines did not fall.** The special cases that went were about as long as the model that replaced them. Making a slot's state a type, and splitting questions
from the mail that they used to send, made the keeper longer. We then took out fifteen more rules, one at a time, and ran every story of faults that stay. Eight were
missed at once, and four are gone (`d2ce356`). Three that no story missed we kept: CheckQuorum, longer waits after failed campaigns, and a new keeper's patience with a crowd.

## When a leader resigns

| option | |
|---|---|
| by its oldest call's wait | A sketch, before this work. It passed 31,634 seeds, but elected a leader on a slow shard again. One call whose piece is lost would also unseat a leader that serves everyone else. |
| by the time since it answered anyone | Not built. Reads can go on while no write does. |
| the same for reads and writes apart, with each replayed entry as progress | Built first. It missed 4 seeds of 12,000, three of them a read of the history that needs many fetches in a row. Each leader resigned in its turn, and the next began again. |
| **the same, with each fetch as progress** | Unless it is the log that waits, or the leader's shard is slower than a majority's. |

"When another node could do better" needed no list of causes. Each node says in its mail how long its shard takes, *counting the call that is under way*. If the store holds a
majority up, that figure grows as fast as the leader's debt, and the limit of nine calls is never reached. A node of which there is no news counts as quick, since it may only be out
of this leader's reach. That one formula replaced five functions.

We first compared shards by the second longest of four calls, which suits timers. As a comparison it is noise: a leader on a shard ten times too slow kept its replay for 4 s.
Comparisons go by the mean of 16.

A leader that resigns no longer sits there to say that it is stuck. So two resignations in a row now count as the group's trouble, and status stays true.

## A host's score

Our first score gave every failure one point. It failed a story in which five hosts lose a link one after another. The simulator happens to swallow the catalog's launches, and
those scattered failures raised the healthy hosts as high as the broken ones. A real crash loop would do the same, so we left the simulator alone, and weighed each sign by how sure it is.

We did not try a score that is only the time of the last failure. After an outage every host has one, and differences of a second would send the whole fleet to one of them.

## Roll calls

A roll call is numbered by the keeper's clock, and reports repeat the latest number. While a worker's life is in doubt, nothing else counts. That closes the cause of seeds 16030600256 and
17019018147 as far as we had traced it, and has its tests in `keeper/recovery_test.go`. The seeds themselves mean other runs now.

A silent worker is given up after 2.2 s, where it was 2.5. Waiting only 1.6 s whenever its group was down evicted healthy workers when 5% of letters were lost. It does so now only if
another node says that the group is stuck.

## Everything slow

The seeds gained a fault in which every host is 60 ms late, stutters or loses packets, on top of the other faults that stay. A store call then takes 120 ms, and the 5 s are still demanded.
Nine in ten misses since have had that fault.

| code | misses |
|---|---|
| the old rules | 4 in 48,155 seeds |
| the new rules, at first | 18 in 109,990 |
| elections allow for the mail's round trip; a record whose shard keeps restarting waits before it rejoins | 11 in 165,114, with wider seeds |
| the shorter wait above; no move for a dead link to a shard that is not needed; tables listed side by side | with that fault in every seed, 6 in 4,000 where there were 12 |

Two candidates used to defer to each other, because a candidate backed itself for 100 ms and its pre-votes took 120.

We proposed to allow such runs 8 s, as a power cut on a slow store is allowed. An independent review refused that as a limit raised after a failure, and pointed out that the demand had
already found real flaws. So it stands, and [soak.txt](../measurements/soak.txt) has the seeds that miss it. Those that we traced are replays and reads of twenty or more store calls in a row, on the simulator's smallest tables.

## The soak

| code | fresh seeds | broke safety | missed | of those, with everything slow |
|---|--:|--:|--:|--:|
| `cd36950` | 1,135,955 | 0 | 39 | 37 |
| `85114f4` | 1,414,337 | 0 | 65 | 59 |

**It is not clean.** One machine of the first soak was stopped before it had saved its tally; it had run about 19,400 more seeds, with one more miss.

The first soak found a fault of our own making. Moving a worker only if it cannot read a majority's records left a group without a leader for good, in 540008017: the majority that it could read
was not the one that heard it. A candidate is now moved for any voter's record. That moves more workers again, and the misses rose from 34 in a million to 46.

These six at `85114f4` did not have everything slow:

| seed | what we saw |
|---|---|
| 612001367 | **After all faults had ended.** Three duplicate successors of one slot each waited for a handover, and none claimed a node that a rejoin needed. The keeper's `release` seems not to cover it. |
| 629023011 | A table was missing, and one shard was cut off. The leader took 3.6 s to give its record up. |
| 645010672 | A cut-off host, and a shard with dead links to several more, in a group of three. Move followed move. |
| 600003567, 617004357 | A long read of the history on a lone node with a slow shard, across a kill. |
| 634024324 | It ran out of events, while five nodes listed tens of thousands of names in pages of one. |

Next: have the keeper release every waiting successor of a slot whose group is down, and then look at the wait before a record is given up.
