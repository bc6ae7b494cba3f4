# Censuses overlap

**Problem.** On [42 real machines](../measurements/where-the-time-goes.md), the [census](census.md) took 30 ms of a median write's 82. On one host it had taken about 6.
A census lasts as long as its slowest machine, and on shared hosts some machine is always slow. The next began only when the last was over, so a call waited for the slowest twice. A shard also asked 2 ms before a census was due, which is too late when the chief is a round trip away.

**Choice.** Four rounds may be under way. Each machine has the same time as before, and each call still waits for a round that began after it came.

- The guard against an overload was the wait itself. It is now that limit of four, and a pause of three times what the *median* machine took. A few slow machines no longer look like an overload. That guard proved weaker on full cores ([QO4](../bugs/qo4-many-machines-on-four-cores.md)), and [has been replaced](pacing-censuses.md).
- A shard times its petition by the chief's word, less its own round trip. That replaces a second timer.
- A chief asks up to 64 machines itself, which saves the relays' round trip.
- Rounds are 4 ms apart and 1 more for every 20 machines, up to 20. They were 12 to 50.

## A model

The core ran in simulated time, with 1.1 ms each way. Machines stall for a median of 2 ms, lognormally. On "busy" hosts the median machine is stalled 6% of the time, and on "quiet" ones 0.4%. These are a call's wait for its census, as p50 and p99 in ms.

| machines | quiet: before | after | busy: before | after |
|--:|---|---|---|---|
| 42 | 26, 60 | 16, 43 | 36, 113 | 22, 72 |
| 200 | 29, 84 | 23, 88 | 70, 158 | 46, 135 |
| 1,000 | 72, 154 | 36, 109 | 140, 275 | 81, 159 |

The four changes were not timed apart. Each machine is asked 50 to 110 times a second, for 15 to 80.

## On real machines

| 42 machines, one run each | a round trip: mean, p50, p99 | held for the census | write p50, p99 |
|---|---|--:|---|
| before† | 3.6, 2.2, 25 | 30.2 | 82, 252 |
| after, on other hosts | 4.0, 3.2, 17 | 20.3 | 81, 166 |

The second network was slower at the median, which took back what the median write gained.

## What lost, or was not tried

| option | outcome |
|---|---|
| Ask two spare witnesses to save each mark | The save took 5.0 ms for 6.8, but the census hides it. Not kept. |
| Begin the round when the call reaches its gateway, which would overlap 25 ms more | A call that was delayed across a resumption would use an older round. That gives up a protection. |
| Let a follower's answer travel at once, and hold the client's | It overlaps 12 ms more. But votes, feeds and messages would each need the same gate. Not built. |
| Give a slow machine less time, or do without a few | That is what the census is for: any one may be alone outside a snapshot. |

**What stands in the way** is the rule itself. A write waits for the slowest of all machines, for up to 100 ms, or 20 if that one is often slow. So its tail grows with their number and their hosts' hiccups.
