# Where the time goes on one host

This is the peak at `cb150877`, on a 32-core AMD EPYC VM that ran nothing else. 50 GB of its memory were written once beforehand, and its host took at most 0.1 cores.
**Each column is one run of 105 s, and none lasted ten minutes.** All were valid, and no answer was wrong. Waits are in ms. [The instrument](quicker-letters.patch) has the scripts, and its switches were off.

    mayfly bench --routes 2000 --rate 40000 --lifetime 2m --warmup 5s --duration 105s --seed 7

| | as it is | with `--data` in memory | with no replacements or kills |
|---|--:|--:|--:|
| **write p50, p99, p99.9** | **19.6, 30.6, 44** | 16.6, 25.0, 35 | 17.9, 27.6, 43 |
| the limit for p50, p99 | 5.8, 10.2 | 5.3, 9.7 | 5.8, 10.2 |
| the typical write, the slowest 1%, the slowest 0.1%: | | | |
| client and gateway | 2.5, 5.4, 8.2 | 2.5, 4.5, 5.1 | 2.4, 4.2, 5.1 |
| an election, a queue or state | 0, 2.0, **15.3** | 0, 2.8, **25.0** | 0, 0.1, 0.5 |
| two letters between gateway and leader | 3.0, 5.8, 6.2 | 2.9, 5.3, 5.4 | 2.7, 4.3, 4.4 |
| entry to commit: two letters and the store | **14.4, 22.8**, 23.4 | **11.7, 17.2**, 17.8 | **13.3, 24.8, 48.3** |
| p99 of the median 5 s; of the worst | 27; 42 | 24; 32 | 25; 39 |
| elections | 2,750 | 2,991 | 10 |
| **cores** | **15.6** | 15.3 | 13.7 |
| workers', gateways', shards', the mail's | 7.3, 3.6, 2.8, 1.8 | 7.2, 3.5, 2.7, 1.8 | 6.3, 3.3, 2.5, 1.6 |

**The limit** is [the injected delay](../decisions/the-tail.md#the-limit) of 5.0 and 9.4, two [bare syncs](../decisions/the-ordinary-write.md#the-chain) of 0.47 together, and 0.3 that we allow for the hops. So a write takes three times its limit.
The last column overstates what replacements cost. Its gateways did the same work on 9% fewer cores, so the host was probably quicker by then.

What the processes did as it is, in % of one core, by `/proc`. Each cell has five calm seconds, and then three of a burst.

| | running: least to most | of that, in the kernel | woken, and waiting for a core | wake-ups a second |
|---|---|---|---|---|
| 6 gateways | 57 to 58; 66 to 67 | 36; 35 | 5; 6 | 1,200; 1,000 |
| 3 mailbox servers | 55 to 61; 58 to 63 | 45; 48 | 8; 12 | 2,500; 2,300 |
| 15 workers, and a successor | 26 to 55; 29 to 64 | 15; 13 | 9; 10 | 1,350; 1,200 |
| 5 shards | 53 to 59; 57 to 65 | 44; 40 | **39; 40** | 4,400; 4,100 |

For the rest a loop naps until its next turn, and a shard waits for its disk. The one disk took 11,300 writes, 4,100 flushes and 188 MB a second, and was in use for 70% of the time.

- **The disk costs 3 ms at p50, and 5.6 at p99.** In memory the target of 28 is met. The cost is in the ordinary write and in every stretch, so we take it for the two syncs in turn. These runs did not time them. Pacing checkpoints and tables was not built, since [long syncs met only 1% of the slowest writes](../decisions/what-ages.md#the-200-mb-a-second).
- **A shard's loop has no time to spare, though 14 cores are idle.** In another run, each thread that carried it waited 85 µs for a core at each wake-up, or three quarters as long as it ran. We take that for the VM's cost of waking an idle core. A sync sleeps two or three times.
- **The slowest 1% are slower in every stage,** and by most between entry and commit. The two worst stretches, of 38 and 42, were bursts.
- **The slowest 0.1% also meet a change of leader.** With none they waited in the store, which was not traced.
- **The fixes for expired holds and low disks cost nothing that shows.** [The last ten minutes before them](runs-of-0.4.0.md#the-final-runs) had 19.5 and 31.2, on 15.6 cores. Asking for a shard's room is 0.7% of a worker.

## On a busy host

The same runs on another VM were all invalid. Its host took 9.2 cores from the run in memory, which had 36 and 187, and 6.9 from that with no replacements, which had 41 and 155. The run as it is was stopped after four minutes.
A third host took only 0.6 from 135 s of `e8dc837a`, in which [three settings](../decisions/quicker-letters.md) took turns. Its median turn had a p99 of 28, and the whole run 59. We did not trace that.

## The profile

It is as flat as [before](../decisions/a-cheaper-worker.md). These shares are from the busy host, at second 112.

| | |
|---|---|
| a worker | 13% proposing entries, 13% system calls, 9% making frames, 8% allocating, 7% preloading, 6% marking garbage |
| a shard | 12% syncs, 10% applying commits, 10% reads, 8% staging tables, 7% marking garbage, 5% the runtime's monitor |
| a gateway | 34% system calls, of which sending is 26 |

In a smaller run, no one place allocated for more than 1.2% of a worker or a shard.
