# Mail that never naps, and gateways that take their turns between the workers'

[Nearly half of the letters missed their reader's next turn](the-ordinary-write.md), and a write has four in a row. Four changes mend that. **They were taken out again,** [for what they may cost in an overload](#why-they-are-out), and are kept as [a patch](../measurements/staggered-turns-whole.patch).

- A mailbox server never naps. It still writes all that it has read together.
- A loop on [the grid](turns-on-a-grid.md) looks at its sockets again before its turn. A gateway does so once more, after it has sent its calls and before it opens its mail. A loop that is behind does neither.
- A gateway's turns begin half a grid after the workers'.
- The grid is 1.13 ms, for 0.98, which pays for the cores that the others take.

**Together they take about 1 ms off a write's median and 1.5 off its p99, on the same cores, in calm seconds. No whole run of all four was valid. The goal of 20 ms on 10 cores is still far off.** None depends on the injected delay.

## What each change gained

[The instrument](../measurements/staggered-turns.patch) has settings take turns within one run, for 0.21 s each, with no past and no replacements. A figure is the median of 12 to 24 turns, so it leaves the bursts out.
Writes are timed at the customer, in ms. *Mail* is the two letters between gateway and leader. No answer was wrong.

The peak, on a 32-core AMD EPYC VM whose host took 0.1 cores:

| | p50, p99 | cores | mail |
|---|---|--:|--:|
| before | 18.5, 25.1 | 13.8 | 2.68 |
| no naps, and both looks | 17.2, 22.9 | 14.3 | 2.12 |
| that, with the gateways 0.5 ms later | 17.2, 23.2 | 14.4 | 1.86 |
| that, without the look before a turn | 17.0, 23.0 | 14.3 | 1.82 |
| or with a worker's letters written before its frame is made | 16.9, 23.2 | 14.9 | 1.71 |
| or with mail that sleeps through the first 0.35 ms of each grid | 17.3, 23.9 | 14.0 | 2.07 |
| **a grid of 1.13 ms, with the gateways 0.6 later** | **17.5, 23.6** | **13.7** | 1.88 |

A third of it, with one crew and two gateways on ten cores of a shared machine. The two halves are two runs, and in all but their first rows the letters leave before the frame:

| | p50, p99 | cores | mail |
|---|---|--:|--:|
| before | 15.9, 22.3 | 4.67 | 2.62 |
| no naps, and both kinds of look | 15.1, 21.2 | 4.81 | 2.12 |
| that, with the gateways 0.5 ms later | 14.1, 19.3 | 4.91 | 1.57 |
| before | 16.3, 24.4 | 4.88 | 2.64 |
| all of those | 14.9, 21.8 | 4.99 | 1.72 |
| but the mail naps | 15.8, 21.7 | 4.82 | 2.39 |
| or a gateway does not look after its calls | 15.0, 22.2 | 4.96 | 1.98 |
| or the gateways are 0.7 ms later | 15.4, 20.9 | 4.90 | 1.91 |
| or the grid is 1.13 ms, and they are 0.6 later | 15.2, 20.7 | 4.79 | 1.63 |

So the mail's naps matter most. The gateways' offset gains up to 1 ms at a third of the peak, and at the whole only shortens the letters.
Between machines it holds as well as their clocks agree. Otherwise a letter waits half a grid on average, as it did. That was not timed.

## Other loads

These had a grid of 0.98 ms. Their turns are mostly too short for any grid, so the change is the mail's.

| on those ten cores | before: p50, p99; cores | after |
|---|---|---|
| `--routes 20 --rate 300` | 10.0, 14.6; 0.54 | 10.0, 16.0; 0.53 |
| `--routes 667 --rate 2000` | 11.7, 16.4; 2.74 | 10.8, 15.5; 2.82 |
| `--machines 15 --routes 300 --rate 4000` | 15.8, 20.5; 4.91 | 14.8, 18.9; 5.04 |

A turn of the first row has some 50 writes, so its p99 says little. An idle cluster never napped, and does what it did.

**A flood** ran twice on each, with shorter phases, on a shared machine. The first pair had the shorter grid.

| | the most, writes a second | decided in the flood | normal again |
|---|---|---|---|
| before | 11,838; 15,833 | 9,238; 10,726 | after 2 s; 1 s |
| after | 10,970; 12,303 | 10,501; 10,404 | not within 10 s; after 8 s |

That looked like a loss, but runs in turn differ by as much there. So both ran side by side, four times, each on two cores at 11,000 writes a second. They took the same cores, within 0.03.
Write p50 was 156, 257, 243 and 56 before, and 145, 248, 184 and 50 after. p99 was worse twice and better twice. One flood† side by side had a most of 10,855 before and 12,493 after, and decided 14,664 and 13,304. Both were normal after 1 s.

## Whole runs

`scripts/peak.sh peak --warmup 4s --duration 20s` has a burst and replacements. Old and new code took turns on the VM.

| | p50, p99; cores (stolen) | |
|---|---|---|
| before | 20.1, 31.7; 15.0 (0.6) | 18.7, 27.1; 14.9 (0.1) |
| all but the longer grid | 18.6, 30.6; 16.5 (0.3) | 17.5, 26.9; 15.8 (0.0) |

So a whole run's p99 gains less than a calm second's. Its slowest 1% spend 20 ms of 30 between a leader's entry and its commit, and only 4 to 5 in those two letters. That it took a core more is why the grid is longer.
With that grid the host was too busy to tell: 49.7, 330†; 14.4 (8.0) before, and 21.5, 144†; 15.0 (2.5) after. Another pair had not ended after 100 s.

## 60,000 writes a second

**The goal of 60 ms is missed.** `headroom --warmup 4s --duration 20s` had a p99 of 264† before, with 1.9 cores stolen. With all but the longer grid it had 5,866†, with 5.2 stolen, and 220† with eight gateways and 0.9 stolen.
In all three the generator fell behind, and the machine had over 20 cores busy on average. The defaults stay, since eight gateways showed no cure.
With the longer grid it had 6,029†, with 5.9 stolen, against 606† before, with 4.3. **So the new code was far worse in both pairs, each time on the busier host. We did not tell the two causes apart.**
Within one run the calm turns had 23.4, 34.5 before, and 23.7, 32.8 after. A gateway's turn ends 1.0 to 1.2 ms into its grid there, so it hardly naps even before a burst.

## Why they are out

The gain is a millisecond, and the whole runs' p99s do not show it: 30.6 and 26.9, for 31.7 and 27.1. In an overload the new code was the worse in both pairs at 60,000 writes a second, and in both floods that ran in turn.
Busy hosts may explain all four. But more wake-ups could also be why the host took more, and a gateway with no time to spare has more to do in each turn.
[A model tester](../measurements/closing-reading-of-the-calls-way.md) also had two recoveries of 4.4 and 5.5 s with it, among twelve on full cores, and none over 1.9 s among eleven without.
A cliff costs seconds, so a millisecond is not worth that doubt. Three pairs of `headroom` on a quiet host would settle it.

## The profile

A fresh one of a third of the peak is as flat as [the workers'](a-cheaper-worker.md) and [the gateways'](gateway-cost.md) were. No function's own code has over 7% of a worker, a gateway, a shard or a mailbox server, and the largest are prefetches, copies and the kernel's.
A shard spends 22% on its syncs, and 5% on waking threads, mostly for reads. We changed none of it. There is no profile-guided build to refresh: it [gained nothing](the-peak.md) three times.

## Wrong guesses

- *A third of the peak ranks these as the whole does.* It gave the offset 1 ms, and the whole gave it none.
- *Mail that keeps to the grid saves both cores and time.* It saves 0.4 cores, and gives back a third of the gain at p99.
