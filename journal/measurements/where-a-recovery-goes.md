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
