# Our own Raft and four savings, step by step

    GOMAXPROCS=1 worker.test -test.bench 'BenchmarkCrew$' -test.benchtime 40000x

Each build ran three times, in turn, on four cores of a 32-core AMD EPYC VM that was busy with other work.
Allocations are for one booking and one read. They count all five workers, the group client and the benchmark's own mail and store.
Processor time is that of the whole process, with its setting up.

| each on top of the last | allocations | kB | processor time, s |
|---|--:|--:|---|
| etcd's Raft | 295 | 29.3 | 13.0, 11.7, 13.8 |
| our own | 102 | 19.1 | 8.2, 9.8, 9.7 |
| the log remembers its last sums | 102 | 19.1 | 8.1, 8.8, 15.2 |
| no allocation for a put or a delete | 97 | 19.1 | 13.4, 12.0, 8.7 |
| cues are read in place | 91 | 18.9 | 9.4, 11.2, 8.3 |
| an entry is made in the worker's buffer | 88 | 18.7 | 7.4, 8.5, 8.5 |

**Only the Raft's gain in time stands clear of the noise.** The sums had been 0.8 s of a profile's 14.5.

By a sampled profile, about 25 of the 88 are the workers'. The largest are the copies that a state machine is given and gives back,
which are a protection, the strings of each request, and the ledger's encodings.

## Planted bugs

Each guard of Raft was removed in turn. A cell has the first seed that objected. The oracle's seeds count from 0, and the simulator tried 1 to 400.

| guard | oracle | simulator |
|---|--:|--:|
| `waiting-append-keeps-its-term` (RC1) | 17 | within the 200 that stall mailboxes |
| `commit-needs-a-majority` | 0 | 1 |
| `append-of-an-earlier-term-is-refused` | 0 | 2 |
| `node-votes-once-in-a-term` | 1 | 2 |
| `entry-of-another-term-is-replaced` | 2 | 6 |
| `vote-needs-a-log-as-good` | 0 | 9 |
| `snapshot-keeps-the-entries-after-it` | 3 | 10 |
| `late-append-cuts-no-entry` | 1 | 88 |
| `snapshot-acknowledges-only-what-is-committed` | 0 | 90 |
| `log-is-judged-by-its-term-first` | 29 | 342 |
| `append-follows-the-same-entry` | 12 | 347 |
| `answer-of-an-earlier-term-does-not-count` | 60 | **missed** |
| `follower-commits-only-what-it-shares` | 60 | **missed** |
| `heartbeat-commits-only-its-leaders-log` | 177 | **missed** |
| `new-leader-counts-no-earlier-acknowledgment` | 0 | **missed** |
| `only-entry-of-own-term-is-committed-by-count` | 12 | **missed** |

That was before [the review](review-of-own-raft.md) widened the oracle's histories. With nothing removed, 3,000 of them agreed with etcd's Raft,
through 20,148 elections, 29,984 restarts, 2,642 handovers and 25,106 letters that were two terms late or more.
