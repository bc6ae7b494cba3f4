# A slow store

The timers below have since been [gathered into one model](one-model.md), and some have changed.

## The problem

An election is three store calls in a row, and a follower gave it 400 ms, and at most a second. At a median of 300 ms a new leader took 40 s,
and at 400 ms there was none. A leader that lived went on serving, but workers live ten minutes, so every brownout became an outage.

## Options

| option | |
|---|---|
| longer timers | Not built. Three calls of 1.5 s would make every lost vote cost 5 s on a healthy store. |
| double the wait after each failed round | Not built. It needs four or five failed rounds to fit the slowest store, each of which uses a term, and it cannot tell when to be fast again. |
| scale one wait by the node's last write | The reviewer's trial. It leaves out the wait after a pre-vote, handovers and the keeper, and a candidate on a fast shard still gives up on slow voters. |
| **measure, and tell the peers** | Every wait is the longer of its usual time and a number of calls. |

A node keeps the times of its last four writes ([latency.go](../../internal/health/latency.go)), and names the result in all its mail.

- **Waits go by the second longest.** An election's writes are sent twice, so the first of them is enough to raise it, and one outlier is not.
- **Hedges go by the shortest,** so on a usual store they are as they were. On a 400 ms store a booking had cost each shard over four writes, and now costs under three.
- **A voter goes by its own shard, and a candidate or a leader by the fastest majority.** If slow nodes are needed they hold everyone back, and if not the fast ones
  elect without them. One slow shard stretches nobody's wait but its own node's.
- **A wait is worked out again while it runs,** and a node that waits probes its shard. Our first version fixed a handover's waits when they began, and
  the simulator found a route that was still waiting 5 s after the store had recovered.

| timer | usual | or so many calls |
|---|---|--:|
| after a vote; after a pre-vote | 400 ms; 100 ms | 5; 2 |
| a write or a commit counts as stalled | 1 s | 3 |
| an heir warms its cache; then asks for votes | 400 ms; 400 ms | 4; 2 |
| a retiring leader stays; its successor waits; an heir stays warm | 2 s; 2.25 s; 2 s | plus 9 |
| the keeper starts a successor early | 2 s | plus 12 |
| a read is proved by an entry instead | 200 ms | 3 |
| a check of a table may take | 500 ms | 5 |
| hedges of writes, fetches and read proofs | 18, 15, 35 ms | 1.25 |

The keeper reads a partition's counter for 300 ms and then bids blind. It threw late answers away, so on a slow store a new keeper never learned what to bid. It now keeps them.
The clock, the test of a leader and the leader's check of its majority need only mail, and a rejoin waits for its calls without a limit. They are unchanged.

## Figures

In the simulator, with medians from 100 ms to 1.3 s and 20 seeds each (`go test ./internal/verify/sim -run Slow -v`), counted in median calls:

| | median | worst |
|---|--:|--:|
| from a leader's death to the next | 2.1 to 3.7 | 5.6 |
| the longest write, while every worker is replaced twice by plan | | 5.2 |
| from a power cut of every process and shard to the first write, cold starts included | 12 to 21 | 26, on the 100 ms store |

On the usual store nothing moved. Over 1,000 seeds, the first write after a leader's death took 118 ms at the median and 136 at p99, before and after, and the
p99 of 60,000 writes was 28.4 ms before and 28.2 after.

With real processes, on a 32-core VM that was busy with other work, four kills of a leader stopped its route for 1.8, 2.4, 2.5 and 2.4 s, and no call went unanswered:

    mayfly bench --profile light --routes 5 --rate 20 --old 0 --random-kills 0 --store-latency 400ms,600ms \
        --lifetime 60s --scenario kill-leader --repeat 4 --warmup 5s --duration 20s --max-lag 500ms

A new cluster on a store of 1.1 s was ready after 50 s. `bench` would not start on it, because `/readyz` never said so.
