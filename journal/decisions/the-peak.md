# The peak, with frames

[Frames](frames.md) let one machine carry 40,000 writes a second. The goal is a write p50 of 16 ms and a p99 of 35, and 10 for followers, on 16 cores and 6 GB, while workers are replaced.
At `f2e49f8e`, runs of 130 s had 22 and 47 to 49 ms, and 15 for followers, on 21 cores and 6.5 GB. [Settings](#settings) had gained little, so we timed each stage.

**The goal is still missed.** Between bursts, the tail was partly the garbage collectors, and p99 is now about 31 ms. In a burst it is a queue for cores, and that is not mended. A booking still costs about 470 µs.

The runs were on 32-core AMD EPYC VMs with nothing else on them. **Each row is one run,** and none had a wrong answer. A run marked † is invalid, since the generator was over 10 ms late at p99.
Waits are in ms. The instrument and the switches were a trial's, and are not in the history. Its histograms have steps of 6%. A *short* run is this, in which a burst takes 4 of the 17 seconds:

    mayfly bench --routes 2000 --rate 40000 --lifetime 2m --warmup 5s --duration 17s --past 0 --seed 7 --nodes-per-worker 667

A *long* one lasts 78 s, and has the usual past. A VM's first run was always slow, and is left out of comparisons. Like short runs differ by 1 ms at p50 and up to 10 at p99.

## Where a booking's time goes

Each letter bore the time at which it was sent. These are means, of a short run† at `66192982` with four crews and four mailbox servers.

| stage | between bursts | in a burst | what it is made of, between bursts |
|---|--:|--:|---|
| the generator is late | 1.0 | 3.3 | its nap of 0.6 |
| to the gateway, and back from it | 3.5 | 6.7 | the gateway's nap, and the generator's |
| gateway to leader | 1.9 | 3.7 | the gateway's writes, the mailbox, the leader's nap |
| until proposed | 0.0 | 0.0 | |
| leader to follower, and back | 2.9 | 4.5 | the mailbox and a nap, twice |
| the third record's frame, and the turns on the way | 10.6 | 13.1 | about 6 injected (modelled); 1.6 in the disk store, with a sync of 1.1; 0.5 for the shard's tick after that |
| leader to gateway | 2.3 | 4.8 | the mailbox, the gateway's nap and its reading |
| the gateway's turns, and the leader's last | 1.4 | 3.1 | |
| **all** | **23.6** | **39.2** | |

The rows for the client's hop, the frame and the turns are differences of measured means. So **no stage is large.** A booking passes through nine napping loops and four mailboxes, and each takes 0.5 to 1.5 ms.
A gateway's period of 1 ms leaves out its reading of requests, so it really turns every 1.6 to 2 ms. A worker's 0.75 is 1.05.

**In a burst every stage grows, by a quarter to threefold.** At 24 busy cores of 32, ten threads are waiting for one on average, and a nap overruns by 2 to 4 ms at p99. A host that takes two cores away has the same effect, and then p99 is hundreds of ms.

## The collectors

We gave each gateway a core to itself. Its naps then overran by 0.2 ms at p99, and its turns took 0.6. Yet for 1% of the time it was in a cycle of over 9 ms. It collected garbage once in 1.3 s.
On one core, Go looks at the network only when it has nothing to run, and the sweeper can always run. A mailbox server, which a booking passes four times, collected ten times a second.

Workers already collected early, on lent cores. Now [gateways and mailbox servers do too](../../internal/base/collector/collector.go), and a mailbox server waits for 32 MB more. These short runs followed each other:

| | gateway's cycle, p99 by time | leader to gateway, p99 | a calm second's write p99, as a rule | write p50, p99 | followers' p99 | memory |
|---|--:|--:|--:|---|--:|--:|
| the runtime's own timing | 7.8 | 5.3 | 33 | 20.2, 43.3 | 14.3 | 4.1 GB |
| **four cores lent** | 2.9 | 3.7 | 29 to 31 | 19.8, 41.5 | 10.4 | 4.3 GB |
| two lent, with 40 MB more for each process | 3.2 | 4.4 | 31 | 21.5, 41.7 | 10.8 | 5.5 GB |

The cycles of the last two rows leave out the 1% of the time in a collection, when their p99 is 7 ms.

## What else each change gained

| change | gain | kept |
|---|---|---|
| A shard keeps a frame's bytes once, and not its riders' (`59387774`) | it allocates 430 MB/s for 900, and shards take 2.8 cores for 3.0 to 3.2 | yes |
| A report's nodes are not JSON (`581d02b6`) | the keeper, with the launcher, takes 0.1 cores for 0.2. The workers' share was not timed apart | yes |
| Listeners look for copies of a letter only while it could be one | 2% of a worker's profile at most. Not timed | yes |
| Followers weigh entries as they come, and not cold at the next snapshot | likewise | yes |
| Prefetching a node's memory, and a partition's (`684d8d85`) | 8% of `BenchmarkCrew`, but real workers took 9.4 cores with it and 9.3 without | no |
| Six rides while the link is idle, for three (`4f35cd58`) | a frame's p99 is 21.1 for 22.5, on a third more bytes. Writes had 21.5 and 52, for 20.2 and 48 | no |
| Gateways turn every 0.5 ms | 0.4 ms less in their stages, and as much more in the rest, on 0.75 cores more | no |
| Workers turn every 0.55 ms | 20.2 and 48†, for 21.5 and 52, on 0.4 cores more. That is within the noise | no |
| Calls take effect every 2 ms at a shard, for 4 | 0.1 to 0.2 ms less in the disk store, for a quarter more syncs | no |
| Each loop's thread is pinned to a core | 1.5 cores less, and the same waits: 22.7 and 54†, for 22.4 and 54† | no |
| Two crews, whose loops have cores to themselves | 17.3 cores, but the workers fill theirs in a burst: 20.7 and 60† | no |
| Two crews that spin where they would nap | 22.3 and 76†, on 23.4 cores | no |

## The generator

It and the hop to the gateway are a fifth of a booking's wait. **Lost:** its own threads wrote and read HTTP/2, in place of two goroutines a connection (`d0073bd1`, `b68b303e`).
That took the two from 3.4 ms to 2.6 between bursts, and followers' p99 from 10.4 to between 7 and 10. But it took 4.0 cores for 3.4, and was 9 to 25 ms late during a collection in a burst, for 4 to 9.
Short runs had a p99 of 48 to 54 with it, and 41.5 to 43.5 without, though on other VMs.

## Crews and mailbox servers

| run | crews, mailbox servers | generator | write p50, p99, p99.9 | cores | GB | stolen cores |
|---|---|---|---|--:|--:|--:|
| short | 3, 3 | as it is | 19.8, 41.5, 88 | 19.7 | 4.3 | 0.0 |
| short | **4, 4** | as it is, with more threads in a collection | 21.5, 42.8, 57 | 21.2 | 4.6 | 0.0 |
| 71 s | 3, 3 | the one that lost | 20.9, 57.9, 129 | 20.6 | 6.3 | 0.0 |
| long | 3, 3 | likewise | 31, 338†, 684 | 19.3 | 6.6 | 1.9 |
| long; workers collect at 1.7 times | 4, 4 | likewise | 26, 104†, 253 | 20.8 | 6.0 | 0.3 |
| 71 s | 4, 4 | likewise | 35, 237†, 451 | 19.8 | 6.7 | 2.2 |
| long, at `66192982`; a VM's first | 4, 3 | as it is | reads: 41, 737†, 2,089 | | | about 1.6 |
| 71 s, at `66192982` | 4, 3 | as it is | 27.5, 113†, 179 | 20.4 | 6.4 | 1.1 |

The short runs here and of the collectors had five rides and twelve writes a log under way, and the two long ones after them six rides.
**Only one of the longer runs was valid, so no gain is shown over a long run.** In that one, most seconds between bursts had a p99 of 27 to 37 ms, and the bursts 42 to 114.

Three crews are cheaper, but their tail is longer, as it was in the earlier trials. So four stayed, until [later runs](turns.md) chose three. Each full crew now gets a mailbox server, which was not timed apart.

## Not done

- **Cores.** No function of a worker has 5% of its profile. Mail is the largest part that a design could remove: about 4 cores, over all processes, for some 200,000 letters a second. Reads' proofs are next, at about one (both modelled from profiles).
- **60,000 writes a second** is still too many. One short run†, a VM's first, had a p50 of 78 ms and a p99 of 1,139, on 21.4 cores. The gateways fill theirs first.
- A planned replacement leaves four workers of five leading. Evening that out would take a tenth off the busiest (modelled), for more elections.
- Nothing was tried for [quiet crews on many machines](what-else-grows.md), or for the [two round trips that ask the time](../measurements/real-machines.md).

## Wrong guesses

- *The kernel packs threads onto few cores, and placing them would mend that.* All 32 cores were equally busy, and no placement helped.
- *The mailbox server that two crews shared made the tail.* With a fourth, a calm second's p99 was still 39 to 45 ms.
- *Cache misses can be overlapped.* They can in a benchmark of one process.
- *Every core saved buys tail.* Two crews saved the most, and had the worst. What counts with them is the busiest worker.
- *Twelve seconds tell.* They chose two crews and huge pages, and we nearly kept both. [wake-ups.md](wake-ups.md) records the same mistake.

## Earlier trials

These were before `f2e49f8e`, on three VMs, A to C. *Huge* means the huge pages and the mailbox server's ballast of `346efa9a`.
The best of them, with a p99 of 36.1 ms, had that ballast, which was removed with the huge pages. That may be part of why later runs had 47. It was not tested alone.

### How many crews

    mayfly bench --routes 2000 --rate 40000 --lifetime 2m --warmup 5s --duration 76s --seed 7 --nodes-per-worker N

That has the heavy day's bursts of 30%, and kills a tenth of the workers at a random age.

| VM | crews | lives, run | huge | write p50, p99, p99.9 | followers' p99 | cores | GB at most | stolen cores | busiest worker |
|---|--:|---|---|---|--:|--:|--:|--:|--:|
| B | 2 | 60 s, 65 s | yes | 21.8, 99, 371 | 15.2 | 19.2 | 5.9 | 0.3 | 0.96 |
| A | 3 | 60 s, 70 s | yes, and short slices | 22.0, 71†, 238 | 21.0 | 20.5 | 6.3 | 0.0 | 0.69 |
| C | 3 | 2 min, 76 s | yes | 20.1, 45.8, 79 | 12.6 | 19.8 | 6.1 | 0.2 | 0.70 |
| C | 3 | 2 min, 76 s | no | 20.4, 41.0, 61 | 12.5 | 20.1 | 6.0 | 0.0 | 0.72 |
| C | **4** | 2 min, 76 s | yes | **18.8, 36.1, 57** | 10.8 | 20.1 | 6.3 | 0.0 | 0.58 |

These have no bursts, no replacements and no past:

| VM | crews | writes a second | run | huge | write p50, p99 | followers' p99 | cores | busiest worker | also |
|---|--:|--:|--:|---|---|--:|--:|--:|---|
| A | 3 | 40,000 | 20 s | no | 21.5, 53 | 12.2 | 19.8 | 0.71 | settings in turn; pinning made the tail |
| A | 3 | 40,000 | 44 s | yes | 19.3, 131† | 13.1 | 19.1 | 0.68 | likewise |
| A | 3 | 40,000 | 12 s | yes | 19.3, 33.0 | 9.2 | 19.4 | 0.67 | a profile-guided build |
| A | 2 | 40,000 | 12 s | yes | 17.7, 29.8 | 8.1 | 16.3 | 0.80 | |
| A | 4 | 40,000 | 12 s | yes | 19.1, 31.9 | 9.7 | 20.0 | 0.59 | |
| B | 2 | 52,000 | 37 s | yes | 22.1, 50 | 15.2 | 18.8 | 0.98 | settings in turn |
| B | 2 | 52,000 | 13 s | yes | 21.6, 46 | 10.1 | 18.9 | 0.90 | likewise, with ten gateways |
| B | 3 | 52,000 | 25 s | yes | 24.1, 53 | 20.0 | 20.0 | 0.70 | settings in turn |
| C | 3 | 52,000 | 33 s | yes | 20.2, 39.2 | 13.4 | 19.9 | 0.71 | settings in turn |

**Two crews won the short run and lost the long one.** They save three cores. But a worker that is replaced leaves its leaders to the other four, and its successor leads nothing.
The busiest then fills its one core, in a burst or not. Two crews were run only with lives of 60 s, which doubles the replacements.

**Four became the default,** as 500 routes a crew. They cost 0.3 cores and 0.2 GB more than three. That rests on one run, which had the huge pages and was the third on its VM. Five were not tried.
Three mailbox servers carried the four crews, so one of them was 95% busy.

### Where the tail is

In the best run, 54 of the 63 seconds between bursts had a p99 of 32 ms or less. The 12 seconds of bursts had 38 to 59, and they carry a fifth of the writes. So **bursts decide the p99.**
With three or four crews, most seconds with a replacement under way were within a few ms of the rest. One second of the best run had 90 ms, with a gap of 200, and was not traced. Snapshots and merges were not timed apart.

Threads wait for a core while a quarter of the machine is idle.
In a burst no worker or gateway uses three quarters of a core, but their waits grow by half. This is the best run:

| | cores | µs a booking | threads waiting for a core, on average | in a burst |
|---|--:|--:|--:|--:|
| workers | 9.5 | 226 | 2.5 | 4.0 |
| gateways | 5.0 | 120 | 0.7 | 1.1 |
| shards | 3.0 | 73 | 2.8 | 3.4 |
| mailbox servers | 2.3 | 55 | 0.3 | |
| **the cluster** | **20.1** | **480** | | |
| the generator | 3.8 | 90 | 2.6 | |

The floor is about 125 µs. Much of the rest is paid by the turn and not by the booking: 52,000 writes a second took no more than a core above what 40,000 did. So fewer cores would mean fewer, longer turns, and longer waits.
A profile of the whole machine is flat. Wake-ups and switches are 5% of its samples, copying 3%, and no function of ours has 0.5%.

### Settings

A run changed one setting every two or three seconds, in turn. Each figure is the median of four to eight seconds' own, so 2 ms of p99 is noise.

| setting | VM, load | p50, p99 without and with | cores | kept |
|---|---|---|---|---|
| **the generator naps 0.6 and 0.5 ms, for 0.25 and 0.2** | C, 52,000 | 20.5, 37; 20.2, 35 | its own: 4.5 to 4.0 | yes; the naps count in every wait |
| gateways turn every 0.5 ms, for 1 | B, 52,000 | 21.8, 41; 20.7, 42 | theirs: 5.8 to 6.1 | no |
| every 1.5 ms | B, 52,000 | 21.8, 41; 22.5, 43 | 5.8 to 5.5 | no |
| workers turn every 1.1 ms, for 0.75 | B, 52,000 | 21.8, 41; 24.1, 48 | theirs: 8.4 to 8.1 | no |
| two rides, for three | B, 52,000 | 21.8, 41; 21.2, 41 | the same | no |
| shards tick every 1 ms, for 0.5 | C, 52,000 | 20.5, 37; 20.5, 36 | the same | no |
| workers collect at 2.8 times the live heap, for 2 | C, 52,000 | 20.5, 37; 19.9, 37 | theirs: 9.0 to 8.8 | no: memory is short too |
| every thread asks for slices of 0.1 ms | B, 52,000 | 21.8, 41; 22.1, 46 | the same | no |

VM A tried these too, with shorter turns and five rides, but its seconds were labelled one off. Nothing stood out there except pinning.

**Pinning** each worker, gateway and mailbox server to a core of its own took workers from 8.8 or 9.1 cores to 8.0, and gateways from 5.1 to 4.7. But p99 rose to 50 and more, probably because a worker's collector then shares its loop's core.

**A profile-guided build** gained nothing: workers took 8.9 cores, against 8.8.

**Huge pages lost again** (`346efa9a`, removed by the next commit). This time a worker had its pages backed beforehand, during a collection. They save about 0.3 cores.
On VM A they seemed to take a second's p99 from 41 to 32. But the run without them was that VM's first, when its host may not yet have backed its memory, and the longer pair on VM C showed no gain.
A huge page that the host has never backed takes 5 ms, against 0.06 for one that it has.

### Kills

With two crews, three kills of 30% of the workers stopped some route for 1.6, 0.7 and 0.9 s†. Waits were normal after 6, 4 and 3 s. This was not repeated with four crews.
