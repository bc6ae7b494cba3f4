# Runs before the release

These gave [the manual's figures](../../docs/reference/performance.md), and [older ones](older-figures.md). Each batch had a fresh 32-core AMD EPYC VM, 56 GB of whose memory were written once. No run had a wrong answer. † marks one in which the generator fell behind.

## The last batches

All had default settings, which make three crews. Each began with the probe that is described [below](#earlier-batches), and no VM had to be given up. These are all the runs, in order, with the manual's commands. Waits are in ms, and with a fault are those of its phase.

| commit | run | write p50, p99, p99.9 | cores | the generator's lateness, p99 | stolen cores | |
|---|---|--:|--:|--:|--:|---|
| `8af98b0a` | probe | 19.1, 31.7, 45 | 18.4 | 3.4 | 0.61 | |
| | `cb00b65`† | 88, 3,080, 6,193 | 21.1 | 412 | 0.15 | |
| | ten minutes | 18.4, 35.1, 76 | 19.6 | 2.9 | 0.06 | 521 seconds had a p99 within 35, and 7 over 100 |
| | `kill-store`† | 2,966, 8,782 | | 1,196 | 0.02 | all routes had written after 3.5 s, and half after 1.7 |
| | `restart-all`† | 25.6, 3,178, 3,703 | 18.6 | 260 | 0.01 | a gap of 3.3 s; normal after 5 |
| | `storm`, first | 21.5, 283, 606 | 20.5 | 5.3 | 0.03 | 1.07 s; not normal within 8 |
| | second | 19.1, 250, 457 | 19.5 | 3.4 | 0.05 | 0.66 s; 3 |
| | third | 18.3, 221, 512 | 19.3 | 2.4 | 0.04 | 0.70 s; 3 |
| | `stall`† | 20.9, 1,253, 1,499 | 19.2 | 39 | 0.02 | 1.6 s; 6 |
| `7686c5e4` | probe | 17.3, 28.5, 45 | 18.0 | 2.8 | 0.02 | |
| | `cb00b65`† | 48, 229, 485 | 21.5 | 38 | 0.06 | |
| | ten minutes | 18.7, 36.6, 95 | 19.9 | 3.1 | 0.02 | 506 seconds within 35, and 8 over 100 |
| | `headroom`† | 28.0, 206, 545 | 21.0 | 29 | 0.01 | 34 of 120 seconds over 100 |
| | `on-sale-http2` | 17.2, 28.0, 44 | 16.4 | 1.3 | 0.06 | those are the ordinary writes; the sale's p99 was 27.5 |
| | `on-sale`† | 24.7, 77.3, 117 | 17.4 | 16 | 0.34 | likewise; 78.8 |
| | `neighbours` | 14.0, 20.4, 26 | 13.3 | 1.2 | 0.01 | |
| | `flood` | | 2.0 | 3.4 | 0.00 | It decided 10,734 writes a second. Our script dropped the line with the most that it carried, so the share is unknown. Afterwards p99 was 291, against 64 before. |
| | `restart-shards`† | 24.1, 2,490, 2,982 | 20.3 | 57 | 0.05 | a gap of 3.1 s; normal after 5 |
| | `restart-mailboxes`† | 21.2, 266, 504 | 20.2 | 12.5 | 0.02 | 0.66 s; 6 |
| `272ebd6e` | probe | 17.5, 30.2, 45 | 18.2 | 2.5 | 0.05 | |
| | `cb00b65`† | 56, 590, 2,408 | 21.4 | 65 | 0.05 | |
| | ten minutes | 18.4, 33.8, 66 | 19.7 | 2.8 | 0.02 | 533 seconds within 35, and 5 over 100 |
| | `kill-store`† | 3,129, 8,978 | | 1,131 | 0.01 | all routes had written after 3.9 s, and half after 2.0 |
| | `restart-shards`† | 22.8, 2,490, 2,982 | 20.5 | 50 | 0.01 | a gap of 2.9 s; normal after 5 |
| | `dead-leader` | 15.6, 23.7, 137 | 14.0 | 1.0 | 0.04 | with its first 5 s, p99 was 30.1, against 21.8 |
| | `dead-front` | 16.5, 26.9, 138 | 12.9 | 1.0 | 0.01 | 36.1, against 22.3 |
| | `flood` | | 2.0 | 2.3 | 0.00 | 11,281 writes a second, of 15,480 at most |
| | `restart-all`† | 2,458, 10,879, 11,796 | 19.4 | 1,417 | 0.11 | **a gap of 10.5 s, which breaks promise 5**; not normal within 10 |

**That last run is not traced, and was not repeated.** Its logs went with the VM. Against the first such restart, it had 11,979 elections for 10,571 and 7.3 GB for 6.0. Shards took 4.9 cores for 3.8, and workers 7.0 for 7.7.
Its write p99 before the fault was 26.8, for 24.2, with 0.17 cores stolen. Three changes lie between the two: to the gateway's intake, to reading logs back (`node/reloads.go`), and to how far a log is read ahead (`wal/read.go`). Run both commits in turn to tell a regression from chance.

We had blamed the host for the misses of `dead-leader`† and `dead-front`† at `f959a0f3`, which had ratios of 1.74 and 2.78 with 3.2 and 4.5 cores stolen. The second misses on a quiet host too.

At the first two commits, a worker recalled its logs from memory after a shard's restart. That has been taken out, so their `kill-store` and `restart-shards` do not stand for the release.

## Earlier batches

Each began with a probe, `scripts/peak.sh peak --past 0 --warmup 3s --duration 15s`, and ended there if the host stole over one core. The default was three crews, but for the last batch.

| commit | the probe's write p50, p99, ms | stolen cores | what followed, in order |
|---|--:|--:|---|
| `a76fcd37` | 22.3, 408† | 1.63 | nothing |
| `a76fcd37` | 19.6, 50.9 | 0.45 | the four runs below |
| `143bd44d` | 20.4, 57.1† | 0.51 | `cb00b65`, ten minutes, `cb00b65`; 160 machines three times, 10 and 40, each in turn with `52f117e`; 1,000 |
| `083340f4` | 18.9, 50.7† | 0.36 | `cb00b65`, ten minutes with four crews, `restart-all`, `storm`, `stall`, `headroom`, `on-sale-http2`, `neighbours`, `slow-leader`, `together`, `undelayed`, PostgreSQL, `on-sale` |
| `8b84188b` | 21.9, 83.5† | 0.20 | ten minutes |

We expected a probe to tell a quiet host, and it does not. After the fourth had passed, the host stole 4.2 cores in the very next run. Stolen cores were recorded only for whole phases, so the four slow minutes that followed cannot be pinned on it.

`083340f4` has a [rule for links that are far behind](../bugs/a400-a-backlog-fills-the-link.md#at-the-full-size), which was taken out again. It may have acted in the runs with faults, and in those four minutes.

## Three crews or four

`scripts/peak.sh peak --duration 100s --seed N`, in this order:

| seed | `--nodes-per-worker` | write p50, p99, p99.9, ms | the median second's p99 | cores | GB | stolen |
|---|---|--:|--:|--:|--:|--:|
| 1 | 667† | 19.6, 68.6, 167 | 33.4 | 21.1 | 5.3 | 0.20 |
| 1 | 500 | 19.1, 42.5, 62.0 | 33.0 | 21.7 | 5.8 | 0.03 |
| 2 | 667 | 18.2, 39.9, 72.7 | 30.8 | 21.1 | 5.2 | 0.02 |
| 2 | 500† | 19.5, 50.9, 106 | 33.5 | 21.9 | 5.9 | 0.01 |

Neither clearly waits less. Three crews save 0.7 cores and 0.6 GB. Four became the default because they [come back sooner from an outage of the store](../bugs/a400-a-backlog-fills-the-link.md#at-the-full-size).
