# Launchers alone bring about six crews at most

**Problem.** The default was two workers for each launcher. Calls share a frame or a letter only within a crew, so more launchers meant more packets for the same work: [45 crews on 200 machines](../measurements/where-the-time-goes.md) took 57 cores, where six on 42 took 27.

**Choice.** Six crews at most for the launchers' sake. There is still one for every 500 routes, and one for every five shards.
Both ran the peak on [the same 66 machines](../measurements/sixty-six-machines.md), one after the other, once each.

| | 15 crews, for 70 s | 6 crews, for 135 s |
|---|--:|--:|
| write p50, p99, ms | 119, 254 | 89, 239 |
| a datagram's mean round trip, ms | 4.4 | 3.7 |
| frames a second | 24,400 | 12,700 |
| the workers' cores; all of Mayfly's; the tunnels' | 14.9; 32.8; 26.8 | 10.2; 27.3; 22.6 |
| the longest gap on a route, s | 1.0 | 2.1 |

**The price is in the last row,** as far as one run of each can show it: a worker that dies takes 333 nodes with it, for 133. That was a wrong guess: the gaps came from launchers that ran two or three such workers, and went once those were [spread](spreading-large-workers.md).

**A cluster that has more crews keeps them,** while it has the launchers. Records stay on their shards, so a merged crew's workers would each write to several, and the move would stop every route for a second or two.
