# Quicker letters and commits, once more

**Problem.** [The peak](../measurements/where-the-time-goes-on-one-host.md) has a write p99 of 30.6 ms on 15.6 cores, for a target of 28 on 15. A real day misses its 60 ms since [a journey waits for a third commit](answers-after-replies.md).
That commit stays: a read that is right while the receiver is down needs it. But a journey's write is ten letters and three frames in a row, so we tried to shorten those.

**Nothing here is in the product, and all three goals are still missed.** The best pair of changes takes 1 ms off the peak's p99, and 2 off a real day's. It costs 0.7 cores, and floods went worse with it.

[The instrument](../measurements/quicker-letters.patch) applies to `e8dc837a`, and has each change as a switch. Settings took turns of 0.43 s within one run, in every process at once, on 32-core AMD EPYC VMs.
A cell is the median turn's p50 and p99 in ms, and then the cores, so it leaves bursts and stalls out. Each column is one valid run, with no wrong answer.

| | the change |
|---|---|
| N | a mailbox server never naps |
| L | a loop on the grid looks at its sockets again before its turn |
| C | a shard's commits are at least 1 ms apart, for 2 |
| R | a frame rides eight times while its link is idle, for three |
| W | a log has twelve writes under way, for six |
| g | the grid is 1.13 ms, for 0.98 |

## The peak

Only the last column has a past, replacements and kills.

| | 14 turns each | at 50,000 a second, 19 | two crews, 19 | aged, 104 |
|---|---|---|---|---|
| none | 18.0, 24.5; 13.6 | 20.5, 29.6; 16.2 | 18.3, 25.5; 11.7 | 20.1, 28.4; 15.7 |
| N | 17.3, 25.2; 14.0 | | | |
| C | 17.8, 24.7; 13.7 | | | 19.9, 28.5; 15.8 |
| R | 18.1, 24.8; 13.8 | | | |
| W | 17.8, 24.1; 13.7 | | | |
| N, C | | | | 18.7, 27.3; 16.4 |
| N, L | 17.0, 24.4; 13.9 | 21.0, 30.9; 17.4 | 17.2, 24.7; 12.4 | |
| N, L, g; W too at 50,000 | 17.9, 24.1; 13.4 | 20.3, 32.4; 16.5 | | |
| N, L, R, C, W | 16.7, 22.6; 14.0 | 20.9, 33.4; 17.2 | | |
| cores that the host took | 0.1 | 0.6 | 0.0 | 0.6 |

**At the rate of a burst nothing gains,** and bursts make the p99.

**Two crews** save 1.2 to 1.8 cores, but have no room for a replacement. With a past, replacements, N, L and W, 78 s had 18.8, 39.2 and a p99.9 of 186, on 14.4 cores. Their workers took up to 0.8 of a core.

## A real day

These are a journey's holds and sales together. Only the last column has replacements.

| | 14 turns each | 17 | 17 | 36 |
|---|---|---|---|---|
| none | 57.9, 72.2; 15.5 | 50.8, 63.8; 15.0 | 46.9, 58.9; 13.8 | 54.3, 70.7; 16.0 |
| N | 53.0, 66.8; 15.7 | | | |
| C | 56.2, 73.0; 15.1 | | | 53.4, 70.3; 16.2 |
| R | 57.9, 73.2; 15.3 | | | |
| N, C | | | 44.5, 57.3; 14.4 | 51.2, 68.8; 16.8 |
| N, L | 50.7, 65.4; 15.8 | 47.0, 60.4; 15.3 | | |
| N, L, R, C, W | 50.5, 65.1; 15.9 | 45.8, 57.1; 15.3 | | |
| cores that the host took | 1.0 | 0.2 | 0.0 | 0.9 |

So the host decides more than any change does. On a quiet one, the unchanged turns together had a p99 of 60.8.

## Why they are out

[The last attempt](staggered-turns.md#why-they-are-out) left a doubt about overloads. So six floods ran side by side, five times, each on five cores of a quiet VM. The settings changed seats between rounds.

    mayfly bench --routes 200 --cluster-cores 2 --rate 9000 --past 0 --http 2 --lifetime 10m --random-kills 0 --warmup 2s --duration 8s --scenario flood --multiple 3 --seed 7

| | floods | not normal again by the end | admitted calls' p99 was 23 to 33 s, for 1 to 3 |
|---|--:|--:|--:|
| none | 10 | 1 | 0 |
| C | 6 | 3 | 1 |
| N, C | 10 | 3 | 3 |
| N, C, L | 4 | 3 | 1 |

All decided about as many writes. Two pairs on one core of a shared machine, with N, C, L and a grid of 1.05 ms, decided 3,253 and 2,503 a second, for 4,976 and 4,324.
**These are few runs, and we did not find the cause.** The long waits may be a fault that unchanged code has too, more rarely. N was not flooded by itself. The last attempt's runs side by side showed no harm. But a cliff costs seconds, so a millisecond is still not worth the doubt.

Three whole pairs of a real day and of 60,000 writes a second rank nothing, since their host took from 0 to 12 cores.

## What stands in the way

- **The peak's p99:** a shard's two syncs in turn, on a disk that five share. With the data in memory it is 25.
- **Its cores:** three crews' turns. The profile is flat, and two crews lengthen the tail.
- **A real day:** three commits of about 14 ms, of which the injected delay is 5.

## Wrong guesses

- *More rides shorten a real day's tail, since its links are idle.* They changed nothing.
- *A hot route waits for its six writes under way.* Twelve were no quicker.
