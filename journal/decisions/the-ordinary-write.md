# Where an ordinary write's time goes, and what would shorten it

[The peak's p99 is the spread of an ordinary write](the-tail.md), so we timed each of its waits, and tried the changes below. **None is in the product.** Quicker mail [was tried again, with a longer grid to pay for it](staggered-turns.md).
One other gains over a millisecond, but only under the injected delay. Nothing that we tried in the shard shortened the stay of a frame by more than 0.3 ms.

[The instrument](../measurements/the-ordinary-write.patch) has settings take turns within one run, for 0.41 s each, in every process at once. Its `study/rows.sh` is the six runs.
They had a 32-core AMD EPYC VM to themselves, [the grid](turns-on-a-grid.md), 40,000 writes a second, no past and no replacements. Their host took at most 0.3 cores.
**A figure is the median of 10 to 13 turns of one run, so it leaves the bursts out.** A call is timed at its gateway. Waits are in ms.

## The chain

| | mean | the least on that machine |
|---|--:|---|
| a letter; a write has four in a row | 1.4 | 0.98, which is one grid |
| a frame waits for its shard to read it | 0.6 | 0.08, which is a bare nap's overrun |
| the injected delay of the copy that is carried out | 6.5 | the same |
| it waits for a commit to begin | 1.3 | 0, with a commit for each frame |
| parsing, judging and writing; applying | 0.3; 0.2 | not measured |
| the log's sync | 0.8 | 0.43 at a file's end, 0.28 over an old file |
| the mark's save | 0.6 | 0.26, or 0.19 in a file of its own |
| the rest of its stay, which is 4.0 in all | 0.8 | 0 |
| a frame, at its worker | 11.8 | |
| a call: p50, p99 | 16.5, 22.6 | |

The bare syncs are medians of five threads on an otherwise idle VM. At the peak the same syncs take twice as long. A shard's threads, together, wait for a core for a third of the time, and a worker's for 6%.
These runs are too short for log files to be used again.

**Nearly half of the letters miss their reader's next turn.** A worker's turn begins 0.22 ms into the grid, and its letters leave at 0.56. A gateway's are at 0.32 and 0.67. That leaves the mail about 0.4, and its server naps for 0.2.

## What each change gained by itself

Each row is against the unchanged turns of its own run. Two such baselines differ by up to 0.3 at p50, and 1.3 at p99, so smaller figures show nothing.

| change | p50 | p99 | cores | its own stage |
|---|--:|--:|--:|---|
| a mailbox server never naps | −1.0 | −0.5 | +0.6 | two letters: −0.4 |
| a loop looks at its sockets again, after it has read them | −0.1 | −0.5 | +0.1 | −0.07 |
| **both** | **−1.5** | **−2.0** | +0.2 | −0.63 |
| mail rounds of 0.08 ms | −0.7 | −0.5 | +0.5 | −0.27 |
| a mailbox server sleeps through the first half of each grid | 0 | +0.7 | −0.1 | +0.06 |
| that, with the second look | −0.9 | −0.1 | −0.5 | −0.27 |
| and with the gateways 0.2 ms ahead | −0.1 | +0.1 | −0.3 | 0 |
| **each call to a shard goes twice,** in place of two of a frame's three rides | **−1.1** | **−2.1** | −0.2 | a frame: −1.06 |
| each shard saves its mark in a file of its own | +0.1 | 0 | +0.4 | a frame's stay: 0 |
| that, with `O_DIRECT` and `O_DSYNC` | 0 | −0.2 | +0.2 | −0.16 |
| no copy of the mark in the landmark, which is unsafe | +0.1 | 0 | 0 | −0.08 |
| answers leave before new calls are parsed | 0 | +0.9 | +0.2 | −0.06 |
| another goroutine applies a commit while its mark is saved | 0 | 0 | +0.2 | −0.11 |
| commits 1 ms apart, for 2 | −0.1 | 0 | +0.1 | −0.25 |
| commits 3 ms apart | +0.8 | −0.4 | −0.1 | +0.27 |
| a scheduler's slice of 0.1 ms, for shards alone | −0.1 | −0.6 | 0 | −0.12 |
| a grid of 0.79 ms | −0.6 | −0.1 | +0.9 | |
| no grid | −0.4 | −0.8 | +2.0 | |

## The two that gain

**Quicker mail** is the third row, built whole. It and `177e247d` took turns on a busy host. † marks an invalid run, and no answer was wrong.

    scripts/peak.sh peak --lifetime 10m --random-kills 0 --warmup 4s --duration 20s --past 0 --seed 11

| | write p50, p99; cores (stolen) | | | two letters |
|---|---|---|---|---|
| before | 913, 2,073†; 15.1 (9.9) | 19.5, 45.6; 14.0 (0.6) | 21.4, 97†; 14.6 (1.9) | 31†, 2.9, 3.2† |
| quicker mail | 23.8, 252†; 14.7 (4.1) | 20.7, 36.4; 15.2 (1.3) | 18.4, 28.4; 14.9 (0.3) | 3.1†, 2.5, 2.3 |

What was stolen decides those tails, so they show no gain at p99. They do show quicker letters, and 0.3 to 0.9 cores more, of which the mail has 0.3. [It was timed again](staggered-turns.md), and is still left out.

**Calls that go twice** move the same bytes, and draw their delays sooner. But a real disk carries out both in one commit, so it would get twice the calls and be no quicker. We left that out too.

## What stands in the way

A shard's cycle is 2.5 ms, of which its two syncs take 1.4. They cannot overlap, since [no machine may hear of a mark before it is durable](marks.md). A frame waits half a cycle to be read and started, and then a whole one.

## Wrong guesses

- *Five shards wait for each other's writes of the page that has their marks.* They do in a bare loop, 0.26 for 0.19. At the peak it makes no difference.
- *The order of a shard's turn matters.* All its computing is 0.6 ms of a cycle, and each reordering only moved the wait.
- *A shared machine can rank these.* There a frame's stay was 2.3 ms in one run, and 6.3 in another.
