# Slow workers and slow hosts

## The problem

A quorum hides a slow follower, and nothing hid a slow leader. With the workers of a tenth of the leaders stopped for 60 ms in every 80, write p99 went from 28 ms to 72.
With one machine of five sending everything 60 ms late it went to 161. Every timer in the system was far too long to notice.

## Telling a slow leader from a slow world

A leader that finds all its followers slow may be slow itself, or their mailbox server may be, or everything. Its own mail cannot say which.

| option | |
|---|---|
| compare the nodes' store latencies, which are known already | Not built. The store's own spread (10 ms at p50, 80 at p99) is as large as the fault, and a quiet route gives a few samples a second. A busy leader would look slow too. |
| every worker mails itself a few times a second | Not built. At 10,000 workers that is about 15% more mail, for ever (estimated). |
| **time the round trips in mail that goes anyway, and hold a survey only on suspicion** | For 0.9 s all five workers mail each other. A healthy crew holds none. |

A stopped process looks quick to itself: it sends while it runs, and the answer is back before it stops again. So its lag also counts how late its timers are, at random moments.

**A leader that is merely busy** is slow too, and so would its successor be. A worker that becomes slow just after another was found so keeps its leaderships. So such a group moves once.
In the test, that is one change of leader in ten minutes.

A slow worker first passes on its leaderships, which is quick and cures the tail. Only if it is still slow as a follower is it replaced, and its host avoided. Otherwise a fleet with 5% of
its machines slow would leave about 1% of its groups with three slow nodes (worked out, not measured).

## Figures

Write p99 in ms from 5 s after the fault began, over 12 seeds of `go test ./internal/verify/sim -run SlowParts -v` at `d2ce356`. Without a fault it is 27 to 29.

| fault | before | one node a worker | shared workers |
|---|--:|--:|--:|
| a leader's worker stutters | 72 | 27 to 29 | 27 to 28 |
| its host stutters | 82 to 101 | 28 to 29 | 27 to 28 |
| a shard stutters | 32 | 32 to 33 | 31 to 33 |
| a host and a shard send 60 ms late | 147 | 32 to 35 | 33 to 35 |
| a host and a shard lose 5% of their packets | 320 | **29 to 403** | **30 to 640** |

With real processes on a busy 32-core VM, one run each of `mayfly bench --routes 100 --rate 1000 --scenario stutter-leaders --duration 50s`: 28.7 ms became 33.8 with one node a worker,
and 35.3 became 39.9 with 50. [runs-on-many-machines.md](../measurements/runs-on-many-machines.md) has real networks.

## A slow shard

Three of four writes take longer than three of five, and that alone was 1.14 to 1.26 times the usual p99, against a goal of 1.25. So a leader that finds a node slow or gone has the others repeat
a slow write after 12 ms, and not 18. With a host and a shard late, p99 went from 32 to 35 ms to 30 to 33, for about 10% more writes while the fault lasts. We did not try sending every write twice at once: with one
shard of five down, that would nearly double the load on the rest. Crowded workers have [riders](peak.md) instead.

## Still short

- **Loss is found only by chance.** A lag is a mean of 16 round trips without the longest, so it takes two losses close together. On real machines it was not found at all, so we [made it cheap](scale.md#packet-loss) instead.
  The simulator still has the old kernels' 200 ms.
- When every host is late or stutters, no leader changed after the first 5 s in 48 runs. When every host stutters, each at its own phase, up to 6 of 50 workers were replaced in 10 s.
  Later, with one node a worker, one leader of ten handed over in 3 such runs of 24, and in 5 at `552bef5`. In the one that we traced, its phase made its lag three times the median of its crew, so the survey was right.
- When every host loses packets, leaders do change: up to 13 times in 10 s over ten routes. Followers now give a leader longer if its mail has just been held up, which took away over half of that.
