# Where the time goes on real machines

One host cannot answer these questions. They were written down before the runs.

1. **What does the peak wait on a real network, in three zones 2 ms apart, and for what?** The goal is a write p99 of 50 ms on at most 42 machines, and 100 while a zone is cut off.
2. **Does it grow?** Four times the machines should carry 3.6 times the load at the same p99.
3. **What does asking every machine cost, when each has its own cores and its own hiccups?** As processes, 1,000 machines fill one host: their `up`s take 13 of its cores, and write p99 is 171 to 283 ms†.
   The goal is the peak at 75 ms on 1,000 small machines, through a storm and ten dead machines. About 200 come first.

Every run but one had the whole peak: 2,000 routes, 40,000 writes and as many reads a second, bursts, followers, two-minute lives, random kills, cold starts and the store's delay. **No answer was wrong in any.** Each figure is one run, and † marks one in which a generator was late.

The machines were AMD EPYC VMs on shared hosts. Their packets go through tunnels that run on their own cores, so any two are at least 2 ms apart, within a zone too. Each timed five datagrams a second.
The stages are those that `mayfly bench` prints. [An instrument](shard-trace.patch) split the store's, and the machines' shares of time are from `/proc`.

## The first table

Waits are in ms. The code is `d19f61e6`. On 200 machines it is `536e398e`, whose censuses overlap, and routes had no past.

| | 42 machines of four cores† | the same with no census, which is unsafe† | 200 of two cores† | the same with no census† |
|---|--:|--:|--:|--:|
| a datagram's round trip: mean, p50, p99 | 3.6, 2.2, 25 | 4.4, 2.8, 29 | 8.9, 4.5, 70 | 9.3, 4.7, 71 |
| **write p50, p99** | **82, 252** | 50, 110 | **203, 954** | 134, about 520 |
| the limit for p50 at that mean; on a network that always took 2 ms | 35; 22 | 41; 22 | 77; 22 | 80; 22 |
| the typical write, and the slowest 1%: | | | | |
| client to gateway and back, 1 round trip | 8, 161 | 6, 46 | 26, 1,277 | 29 |
| an election, a queue or state | 0, 46 | 0, 21 | 0, 16 | 0 |
| gateway to leader and back, 2 | 12, 38 | 11, 21 | 30, 36 | 30 |
| telling the time, 1 | 5, 29 | 5, 8 | 15, 18 | 12 |
| entry to commit, 4 and the store | **58**, 96 | 27, 43 | **133**, 125 | 63 |
| a frame's mean stay in its shard: | | | | |
| the injected delay, of the copy that won | 6.5 | 5.6 | 10.5 | 10.7 |
| the disk | 1.2 | 2.2 | 4.5 | 3.7 |
| the witnesses' save | 4.5 | 5.9 | 11.2 | 11.7 |
| **then the census, or a canvass** | **30.2** | 0.9 | **74.9** | 7.1 |

**The limit** is eight round trips, 5 ms of [injected delay](../decisions/the-tail.md#the-limit) and two syncs of 0.5. A letter is a round trip, since it passes a mailbox server. A census that took no longer than the store would add nothing.
The last column's p99 is its median second's, since a generator stalled for its last seven. Its slowest 1% show only that.

What the machines did, in % of their cores. Where there are three figures, they are for half of the machines, 90% and the last.

| | busy | of that, Mayfly | sending: the tunnel and the kernel | disk in use | taken by the host | some thread waits for a core |
|---|---|--:|--:|--:|---|---|
| 42: 9 gateways | 40, 47, 47 | 14 | 26 | 1 | 6, 58, 58 | 26, 31, 31 |
| 6 mailbox servers | 41, 47, 47 | 10 | 31 | 0 | 7, 19, 19 | 26, 31, 31 |
| 15 launchers | 41, 54, 58 | 18 | 23 | 0 | 2, 11, 18 | 22, 37, 37 |
| 12 shards | 34, 52, 55 | 19 | 15 | 31 | 4, 10, 33 | 25, 39, 39 |
| 200: 20 gateways | 60, 66, 68 | 21 | 39 | 2 | 19, 53, 58 | 53, 68, 69 |
| 24 mailbox servers | 54, 63, 64 | 13 | 41 | 1 | 17, 50, 62 | 49, 54, 55 |
| 114 launchers | 28, 39, 54 | 12 | 16 | 1 | 12, 36, 62 | 20, 37, 52 |
| 30 shards | 51, 70, 73 | 22 | 29 | 25 | 19, 29, 51 | 44, 74, 80 |

"Sending" is the median machine's busy time less the mean of Mayfly's own. Six more machines made the load for 42. The 200 include twelve that did.

- **The machines mostly wait,** and a write waits longest for the census. That needs an answer from every machine, so it takes as long as the slowest, and some machine is always in a hiccup.
- **The last are last because their hosts took their cores:** up to 60% of one machine's. The slowest 1% of writes were sent late by such a generator, or passed such a gateway. After those come elections.
- **More machines were slower.** On 200, the default makes 45 crews for 6, so fewer calls share each packet. Mayfly took 57 cores for 27, and the hosts took far more.

## What that led to

[Censuses now overlap](../decisions/overlapping-censuses.md). A zone's cut then showed [QD1](../bugs/qd1-one-bad-machine-held-up-every-call.md): with 14 of 42 machines away, p99 stayed at 1 to 4 s†, and routes stopped for up to 7.4 s.

On 200 machines, with both mended:

| fault† | half of the routes had written, 90%, the last | write p50, p99 from 10 s later |
|---|---|---|
| ten launchers' machines are cut off; timed from 2 s after | 0.2, 1.8, 3.3 s | 185, 1,139 |
| 30% of the workers are killed, at three quarters of the load | the longest gap was 3.7 s | |

## The second table

This is `ed85c366`, with censuses and canvasses that overlap, and [turns on a grid](../decisions/turns-on-a-grid.md). **Its hosts were twice as busy, so it shows no gain, and every goal is missed.** The growth runs had no past, and 1,000 and 4,000 routes.

| | 42 machines† | 10 to 25 s into a zone's cut | 10 machines at 10,000 writes a second | 40 at 36,000† |
|---|--:|--:|--:|--:|
| a datagram's round trip: mean, p50, p99 | 7.5, 4.4, 53 | | 6.3, 4.2, 32 | 11.9, 6.2, 74 |
| **write p50, p99** | **126, 379** | 137, 524 | 69, 152 | 160, 635 |
| the limit for p50 at that mean | 66 | | 56 | 101 |
| the typical write, and the slowest 1%: | | | | |
| client to gateway and back | 11, 223 | 13, 38 | 10, 44 | 18, 32 |
| an election, a queue or state | 0, 136 | 0, 155 | 0, 11 | 0, 345 |
| gateway to leader and back | 16, 35 | 19, 56 | 14, 53 | 20, 114 |
| telling the time | 7, 17 | 11, 249 | 6, 11 | 15, 117 |
| entry to commit | 91, 116 | 93, 201 | 38, 54 | 105, 226 |
| a frame's delay, disk, save, and then census or look | 13, 5, 12, **44** | | 6, 2, 7, **5** | 13, 10, 24, **29** |
| % of the cores that the hosts took, from a role's median machine; the most | 11 to 20; 48 | | 6 to 12, and 54 from a gateway | 13 to 31; 62 |
| Mayfly's cores | 28 | | 10 | 33 |

- **A zone's cut now takes p99 to 1.4 times the usual,** where it was ten times. Timed from a second after the cut, half of the routes had written in 0.3 s, 90% in 0.9 and the last in 3.5. The longest gap was 4.5 s.
- **Ten machines are within 1.25 times their limit.** They ask each other directly. From 13 machines up, the census is the largest wait.
- **It does not grow at the same p99 here.** 40 machines decided 3.6 times the load on 3.3 times the cores, but on a network that was twice as slow. Our own packets may be what slows it: idle machines had round trips of 3.4 ms beside busy ones with 8.
- **The chief's pause is too long on a slow network.** A round took 28 ms, and a shard's petition 52. The median machine took 10 ms to answer, which the chief takes for an overload, so rounds were 22 ms apart for 6. Pausing only for the part that exceeds the usual round trip should save about 10 ms. [The pacing has since changed](../decisions/pacing-censuses.md).

Before there was a census or a save, [42 such machines](a-zone-at-the-peak.md) had a write p50 of 37 and a p99 of 65, on round trips of 2.0 and 13. All the runs on this page took 115 core-hours.

## Why 1,000 machines were not run

200 settle it for these VMs. With no census at all, their median write takes 134 ms, where the goal is 75 at p99, and no run was valid. A census of 1,000 waits for five times as many hiccups.
Whether the goal holds on machines that have their cores to themselves is still open. In [a model](../decisions/overlapping-censuses.md#a-model) with a fifteenth of these hiccups, a census of 1,000 takes 36 ms at the median and 109 at p99, so it probably does not.
