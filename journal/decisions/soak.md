# Soaking the faults that stay

Most of the rules below have since given way to [one model of health](one-model.md).

## The problem

One soak of 46,000 seeds with [faults that stay](lasting-faults.md) was clean, but those before it had each missed the 5 s about once
in 20,000. That says little about a million. So we ran `make soak` on 18 to 32 machines of 8 cores, fixed what it found, and began again on new seeds.

| code | seeds | missed the 5 s | ran out of events | broke safety |
|---|--:|--:|--:|--:|
| `053cccb` | 326,004 | 9 | 0 | 0 |
| with the first fixes | about 665,000 | 3 | 1 | 0 |
| as at `278fdf7` | about 1,015,000 | 8 | 0 | 0 |
| as at `1f4b04e` | about 1,150,000 | 3 | 0 | 0 |
| as at `2e6921b` | 559,854 | 0 | 0 | 0 |
| `10cbcad` | 1,554,772 | 2 | 0 | 0 |
| `56d7713` | 1,061,209 | 1 | 0 | 0 |

From `4e969cc` until `2c94465`, which takes in the four rows from `278fdf7` to `10cbcad`, [one check of safety was blind](search.md#a-check-that-went-blind). The last row has it back.

The three with "about" were stopped before every machine had saved its tally, so their counts are partly from the lines of progress, and a seed that
was under way then was not judged. [soak.txt](../measurements/soak.txt) has the latest soak. Each cause that is fixed has a line and a test in [bugs.md](bugs.md).

## What the causes have in common

**Raft elects whoever has the log, and that node may be a poor leader**. Its disk is full,
its shard is slow, or it reaches a majority only now and then. The former leader used to stand first, for its warm cache, so every rise of the term put it back.
It now stands last if work was waiting for such a reason. A leader that resigns says so, which saves its followers a test of 350 ms.

A leader on a slow shard should hand a long replay over, but one that is merely busy [must not](cold-leader.md), and the writes of both are slow.

| how to tell them apart | |
|---|---|
| by the latency of its writes | Not built. Each heir would be as busy, and hand over in turn. |
| by that latency at its election, before it was busy | Built first. An election is two or three writes, and in 1 of the test's first 6 seeds they were fast by luck. |
| **by the same read of its own shard and of a follower's** | A busy worker delays both alike. |

**A keeper's evidence may be old.** A report can arrive seconds after its worker has died, and counted as 2.5 s of life. We could not simply date reports by the
worker's own clock, since after a freeze all of them would seem late for ever. So a report that seems late, or that ends a silence while its group is down, brings a
roll call at once. A live worker answers it, and a dead one is given up after 1.2 s.

**After an outage every machine is marked,** for five minutes, and marks that all share choose nothing. A slot now remembers which machines failed it, and tries the others first.

## Two faults of the simulator

- It counted a keeper that had just died as knowing the routes, and then paused the gateways through which its successor had to read the catalog. The wait for a leader now begins
  when a living keeper knows them, as it did in every other seed.
- A split brain gave zombies successors too, so their number grew with each. One seed started 8,910 workers for three nodes, of which the keeper had asked for four. It now stops at 200 alive.

## Two earlier seeds

[The search](search.md) left two misses at `7b1d6d5`. In 9100015022 a leader that one follower heard could not tell the time, and stayed. With the change to `reign.go` from `bdc27a4`
that seed passes. In 9100012674 a leader on a slow shard was elected again after each restart of another shard, and never finished its replay. That was still so at `053cccb`, and is among the fixes above.

## Left as it is

- **Seed 16030600256 at `10cbcad` misses the 5 s.** Two workers of one slot were dead, and the reports of the second came 2.1 s after the faults had ended, two of them 120 ms apart. The later one
  passed for the answer to the roll call that the earlier one brought, and so earned 2.5 s. No guess from timing closes this. A roll call should carry a number that its answer repeats.
- **Seed 17019018147 at `56d7713` misses it too.** The keeper gives up two workers only 4.6 s after the faults end. That looks like the same cause, but we have not traced it.
- About one seed in 100,000 takes over 15 s, and the slowest that passed took 2 min 38 s on a busy VM. Those that we profiled have the smallest tables, and spend half their time in the check that a record
  holds every piece of its snapshot. Walking both lists in order, in place of a search for each piece, was no faster. On a slower machine such a seed could pass the soak's limit of five minutes.
- A few calls in a million still wait between 4 and 5 s. The misses that we read mostly had two or three faults, which were found one after another.

## Since e938bad

| code | seeds | missed the 5 s | broke safety |
|---|--:|--:|--:|
| `e938bad` | 149,829 | 2 | 0 |
| six builds while the next fixes went in | 44,531 | 7 | 0 |
| `648d1e9` | 7,811 | 0 | 0 |
| as at `a14377c` | 30,731 | 1 | 0 |
| `9a68e62` | 40,062 | 1 | 0 |

Three of the seven came from those fixes: one from [A45](../bugs/a45-a-keepers-pause-put-off-a-launch.md), and two from [L40](../bugs/l40-a-rejoin-looked-too-seldom.md), of which one also needed [S30](../bugs/s30-a-founding-passed-for-a-restart.md).
The others were [A49](../bugs/a49-a-damaged-record-is-not-told.md), [L42](../bugs/l42-faults-found-in-turn.md), and two of [L5](../bugs/l5-calls-in-a-row.md). That of `a14377c` is [L43](../bugs/l43-a-dead-link-after-a-takeover.md).
That of `9a68e62`, seed 1769852049946491, is L5 again: a new leader on a slow store spends 2.85 s on a replay that fetches from 50 tiny tables.
Those two rows are too short to show that the rate is back where it was.

## Since 552bef5

| code | seeds | missed the 5 s | broke safety |
|---|--:|--:|--:|
| `ff73fc7` | 73,622 | 2 | 0 |

That soak ran for 20 minutes. Its two misses are the first below. The other three are from shorter soaks while the fixes went in. Each replays at the commit that is named, and is staged in [late_test.go](../../internal/verify/sim/late_test.go).

| seed | commit | where the five seconds went | known issue |
|---|---|---|---|
| 2825946789195737 | `ff73fc7` | Every host is 60 ms late. A read takes 0.9 s to reach a leader that cannot commit, which resigns after 2.1 s more. The election takes 0.9 s, and the next leader's fetches the rest. | [L70](../bugs/l70-a-leader-that-cannot-commit.md) |
| 2825946789264475 | `ff73fc7` | No fault is left, and the store is quick. A leader is elected in 1.3 s, but its copies had lagged. It replays half of 187 entries into tiny tables in the other 3.7 s. | [L71](../bugs/l71-a-leader-whose-copies-lagged.md) |
| 1771032147989307 | `703b361` | Every host is 60 ms late, and the leader's machine is cut off. The next is elected in 1.8 s, and spends 3.2 s on a replay of 16 entries from tiny tables, in whole pages. | [L5](../bugs/l5-calls-in-a-row.md) |
| 1004519087714710 | `1ae2a8e`, `ff73fc7` | Every host is 60 ms late, with one item a page. A page of the history has waited 3.5 s on tiny tables when its leader is killed, and the next begins again. | [L5](../bugs/l5-calls-in-a-row.md) |
| 1004519087706871 | `91e5a83` | Every host is 60 ms late. A whole crew is moved in turns from a machine that has lost shards and mail, and then a shard restarts. | [L72](../bugs/l72-moves-wait-in-turn.md) |

None of the five was covered by a known issue as it then stood. L5 spoke only of short pages and of new leaders, and now has a test for each of its two seeds.

A soak of two minutes at `bfae9ca` ran 4,631 seeds. None broke safety, and one was late: seed 1065705056281660, which is [A131](../bugs/a131-a-rejoin-beside-an-unheard-worker.md).
One of seven minutes, with A24's last fix, ran 10,414. None broke safety, and one was late: [A240](../bugs/a240-a-restarting-shard-and-a-slow-network.md).

## At dcd26a5

These are interim counts: both soaks were still running.

| code | seeds | missed the 5 s | ran out of events | broke safety |
|---|--:|--:|--:|--:|
| `4649c98` | 56,279 | 7 | 0 | 0 |
| `dcd26a5` | 84,247 | 3 | 1 | 0 |

Seed 1744975251467033 is the one that ran out of events. The ten misses replay at the commit that is named. We read their traces briefly and staged none, so a match with a known issue is only likely, and the rest have no test.

| seed | commit | where the five seconds went | known issue |
|---|---|---|---|
| 1744975251444441 | `dcd26a5` | One shard of three keeps restarting, and a worker is killed. Four leaders follow one another, and none answers the read, though the store is quick. Why is not traced. | none found |
| 1744975251448779 | `dcd26a5` | Every host is late, and the leader's machine loses its mail. The next is elected in 2.4 s, and is still replaying from tiny tables when a restarting shard brings another election. | [L5](../bugs/l5-calls-in-a-row.md) |
| 1744975251471647 | `dcd26a5` | Most of the catalog's workers are killed just before the faults end. Four successors start after 1.7, 2.1, 3.0 and 5.0 s, and one meets a damaged table. Why three rejoins did not suffice is not traced. | none found |
| 1547316585733443 | `4649c98` | Every host is late, with one item a page, and the new leader's machine has lost mail and a shard. It answers other reads, but not this one, from the second gateway. Why is not traced. | none found |
| 1547316585742229 | `4649c98` | Every host is late, with one item a page and tiny tables. A leader is elected in 1.2 s, and is replaced before it has listed the sailings. The next has one second. | [L5](../bugs/l5-calls-in-a-row.md) |
| 1547316585747774 | `4649c98` | Two workers of three have no mail with each other, and the third's record is lost. Its rejoin waits some 2 s for its shard to stay up, and copies tiny tables for 2.5 s. | none; [M8](../bugs/m8-the-time-to-copy-a-record.md) needs a large record |
| 1547316585778946 | `4649c98` | Every host is late, and three shards restart. A leader is elected in 1.7 s, and then all three workers reach the end of their 8 s lives, which takes two more elections. | none; [A131](../bugs/a131-a-rejoin-beside-an-unheard-worker.md) is nearest |
| 1547316585781438 | `4649c98` | Every host is late, and the leader's machine loses mail and shards. It resigns after 2.2 s, and the next is elected 1.1 s later, on a machine that has lost some mail too. | [L70](../bugs/l70-a-leader-that-cannot-commit.md) |
| 1547316585783623 | `4649c98` | After shards restart, two workers of five are on a machine that has lost a shard and some mail. The keeper hears of that, but has not moved them 4.7 s later, and four nodes stay in their rejoin. Why is not traced. | none; [L72](../bugs/l72-moves-wait-in-turn.md) needs a slow network |
| 1547316585786679 | `4649c98` | A lone worker's machine loses its mail, and its keeper has lost its launchers. Another keeper covers after 3.2 s, and has started no successor 1.8 s later. Why is not traced. | none found |

## At `ddfe0843`

The first 74,160 seeds of an hour's soak broke no check of safety. Four were late, and each was traced.

| seed | where the five seconds went | known issue |
|---|---|---|
| 2427627213103227 | A worker lost its shard, and a gap in its mail put off the keeper's verdict. | [A442](../bugs/a442-a-gap-before-the-verdict.md) |
| 2427627213106157 | A new keeper launched twice on a machine without mail. | [A443](../bugs/a443-launches-that-are-never-heard.md) |
| 2427627213130109 | On a slow network, two shards restarted. Each rejoin deposed the leader, the second as it began to replay. | [Z75](../bugs/z75-late-seeds-with-no-known-cause.md#the-stories) |
| 2427627213125880 | A keeper came back to dead workers' old reports, as in [K4](../bugs/k4-late-reports-after-a-takeover.md), and gave up the last after 3.2 s. It then held the successor back for 2 s, behind the catalog's launches. | none |

The last is late only because seeds with no catalog drop those launches. When the keeper did not wait for them, its write took 3.5 s. Real launches that are lost could do the same, but a story of old reports took just 2.5 s, so no test shows it.

A soak just before had ended with `never ends its turn`, for seed 3249161230352817. Other work had starved it for five minutes. By itself that seed passes.
