# Where a recovery's time goes

All was measured on a 32-core VM that others kept full, with a load average of 130 to 250. So the times on real processes are long, and only large differences count.

## After an outage, with journeys

Chaos's tests began to place 10 orders a second. On busy cores, 4 of 17 then missed the 5 s of a recovery, by up to 0.6 s.

**The guess was wrong.** We thought that a replay fetched the rows of journeys one after another. In six kills of a leader under that load, it replayed 14 to 196 entries in 28 to 68 ms, with 2 or 3 ms of processor at most.
It waited for the manifest, the indexes and then one to three rounds of blocks, and nearly always at its first command: looking ahead does fetch the rest together.
Calls wait less for state without orders because four such routes seldom have a snapshot, and so have nothing to fetch.

**The recovery is short of processor.** Each of these clusters had one core, which other work shared:

    mayfly chaos --routes 4 --shards 5 --nodes-per-worker 1 --rate 40 --zipf 1 --echoes 0.2 --follow --connections 1000 \
      --orders 10 --rough --past 0 --pause 6s --outage 2s --watch 1s --faults unmount-shards --repeat 3

| | no orders | 10 orders a second |
|---|---|---|
| every route writes again, in 7 recoveries | 2.7 to 4.6 s | 4.0 to 7.8 s |
| cores in use while the routes are down | 0.25 | 0.5 |
| and once they are back | 0.5 to 0.7 | all of the one |
| the shards start, 25 workers start and rejoin, and the catalog has a leader | 1.8, 2.3 s | 2.5, 2.6 s |
| until the last route's leader answers | 0.6, 0.5 s | 1.6, 1.2 s |
| until the probe has passed the backlog | 0.3, 0.2 s | 1.3, 1.6 s |

The last five rows are of two recoveries each, under `perf`. With orders the core was over 80% busy from the fault's end on.
No one thing takes much of it: the runtime's monitor thread a tenth, and searches a fifth of the workers' turns once there are leaders.

Two savings were made. A search's reads [no longer outlast it](../bugs/zm1-a-searchs-reads-outlasted-it.md), and each process compiles its patterns for tokens in 0.4 ms, for 3.
**Neither shows above the noise.** Side by side, 12 recoveries each took 3.7 to 7.7 s before, and 3.1 to 9.3 s after, and 6 and 7 of them missed the 5 s. So a cluster of this load that has one core or less still misses it.

## A worker's death

At the peak a killed worker leaves some of its routes without a write for 450 to 870 ms. We traced that with a line of output at each step, on four busy cores:

    mayfly bench --routes 667 --rate 6000 --gateways 2 --scenario kill-leader --repeat 4 --duration 4s --warmup 3s --random-kills 0

These are the two kills that took the most leaders, 124 and 195. Times are from the signal, in ms, for the median route and the last.

| | first kill | second | simulated |
|---|--:|--:|--:|
| the followers have the keeper's word | 125 | 71 | 2 |
| a route has a leader | 188, 206 | 136, 152 | 31, 57 |
| it has replayed | 367, 746 | 268, 535 | 55, 109 |
| a gateway has a write answered | 525, 892 | 438, 574 | |

The simulated column is of 150 routes and 1,500 writes a second. There, work and a process's end take no time.

- **Noticing takes 30 to 215 ms.** We suspect the kernel, which frees a process's memory before its parent hears. On the same cores, a process of 300 MB took 38 to 57 ms to end, and one of 10 MB took 4.
- **The election takes about 60 ms,** and seldom needs a second campaign.
- **Opening and replaying take 130 to 180 ms, and up to 540.** The heirs read 9 to 11 MB in all, and looking ahead took 150 to 180 ms of their turns, about as much as the replays themselves. The manifest alone came 45 to 55 ms after the election.
- **The backlog takes another 160 ms.** We did not trace that further.
- **A gateway may not hear of the new leader at all.** Followers tell only those who have asked. The others send their next call to the dead worker, and search when it is 100 ms late. In the simulator that made nine in ten of the slow writes. In the two real kills the routes had no leader for longer than that, so it was hidden. It will show once the rest is quicker.

### What was built

Both are in [a patch](after-a-kill.patch), with the trace, and have since been [built on](../decisions/after-a-death.md). The simulator's stories and 400 seeds pass with them.

| | simulated: writes over 80 ms in four kills, of 18,000 | real: the longest gap, in ms (leaders lost) |
|---|--:|---|
| before | 130 | 922 (124), 581 (195), 675 (61), 310 (36) |
| A new leader tells all who have lately called its worker | 14 | 811 (122), 542 (54), 426 (38), 199 (6) |
| and a candidate opens its state while its votes are stored | 13 | 358 (179), 497 (186), 198 (36), 182 (13) |

**The real runs decide nothing.** Each row is one run, and the machine's load changed between them: the last had a write p50 of 18 ms, and the others 33 and 46.
With 200 routes and 2,000 writes a second, on a calmer machine, the gaps were 156 to 324 ms before and 132 to 266 with both. No answer was wrong in any run.

The second change [was tried before](../decisions/a-cheaper-worker.md), and showed nothing: the gateways' wait hid all else. In the simulator it ends the median replay about 10 ms sooner.
On real processes it has a cost. In the large kills an election took 125 to 160 ms, for 65, probably because the candidates' turns were full of replays.

### What we would change next

1. Time the two changes apart, at the peak, on a quiet machine.
2. Have a candidate fetch, but run no command until it has won.
3. Look ahead only at commands that have missed or are new, and leave warming until the worker's replays are over.
4. Hear of a death before the memory is freed. A robust futex is released sooner, though only our own launcher could watch one.
