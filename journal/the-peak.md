# The peak, with frames

[Frames](frames.md) let one machine carry 40,000 writes a second. The goal is a write p50 of 16 ms and a p99 of 35, and 10 for followers, on 16 cores and 6 GB, while workers are replaced.
Nobody had run the new code with replacements, or compared numbers of crews.

**The goal is missed.** The best run with replacements had 18.8 and 36.1 ms, and 10.8 for followers, on 20.1 cores and 6.3 GB. It lasted 76 s, where the goal asks for ten minutes.
[Three later runs of 130 s](../docs/reference/performance.md#the-peak-on-one-machine), with the defaults chosen here, were over 10 ms worse at p99. Why was not traced.

The runs were on three 32-core AMD EPYC VMs, A to C, with nothing else on them. **Each row is one run,** and none had a wrong answer. A run marked † is invalid, since the generator was over 10 ms late at p99.
The build was a trial's, with switches that are not in the history. *Huge* means the huge pages and the mailbox server's ballast of `346efa9a`. Waits are in ms.

## How many crews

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

**Four are now the default,** as 500 routes a crew. They cost 0.3 cores and 0.2 GB more than three. That rests on one run, which had the huge pages and was the third on its VM. Five were not tried.
Three mailbox servers carry the four crews, so one of them is 95% busy. A fourth was not tried either.

## Where the tail is

In the best run, 54 of the 63 seconds between bursts had a p99 of 32 ms or less. The 12 seconds of bursts had 38 to 59, and they carry a fifth of the writes. So **bursts decide the p99.**
With three or four crews, most seconds with a replacement under way were within a few ms of the rest. One second of the best run had 90 ms, with a gap of 200, and was not traced. Snapshots and merges were not timed apart.

Threads wait for a core while a quarter of the machine is idle, since these VMs' kernel packs them onto few cores.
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

## Settings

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
Pinning the loop's thread alone is the most promising thing left. It must first be safe beside other programs.

**A profile-guided build** gained nothing: workers took 8.9 cores, against 8.8.

**Huge pages lost again** (`346efa9a`, removed by the next commit). This time a worker had its pages backed beforehand, during a collection. They save about 0.3 cores.
On VM A they seemed to take a second's p99 from 41 to 32. But the run without them was that VM's first, when its host may not yet have backed its memory, and the longer pair on VM C showed no gain.
A huge page that the host has never backed takes 5 ms, against 0.06 for one that it has.

## Kills

With two crews, three kills of 30% of the workers stopped some route for 1.6, 0.7 and 0.9 s†. Waits were normal after 6, 4 and 3 s. This was not repeated with four crews.

## Not done

60,000 writes a second and the stall of the shards were not run in these trials. Nothing was tried for [quiet crews on many machines](what-else-grows.md).

## Wrong guesses

- *Every core saved buys tail.* Two crews saved the most, and had the worst. What counts with them is the busiest worker.
- *Twelve seconds tell.* They chose two crews and huge pages, and we nearly kept both. [wake-ups.md](wake-ups.md) records the same mistake.
