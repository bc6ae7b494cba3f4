# Runs before the release

These gave [the manual's figures](../docs/reference/performance.md). Each batch had a fresh 32-core AMD EPYC VM, 56 GB of whose memory were written once. No run had a wrong answer. † marks one in which the generator fell behind.

## The batches

Each began with a probe, `scripts/peak.sh peak --past 0 --warmup 3s --duration 15s`, and ended there if the host stole over one core. The default was three crews, but for the last batch.

| commit | the probe's write p50, p99, ms | stolen cores | what followed, in order |
|---|--:|--:|---|
| `a76fcd37` | 22.3, 408† | 1.63 | nothing |
| `a76fcd37` | 19.6, 50.9 | 0.45 | the four runs below |
| `143bd44d` | 20.4, 57.1† | 0.51 | `cb00b65`, ten minutes, `cb00b65`; 160 machines three times, 10 and 40, each in turn with `52f117e`; 1,000 |
| `083340f4` | 18.9, 50.7† | 0.36 | `cb00b65`, ten minutes with four crews, `restart-all`, `storm`, `stall`, `headroom`, `on-sale-http2`, `neighbours`, `slow-leader`, `together`, `undelayed`, PostgreSQL, `on-sale` |
| `8b84188b` | 21.9, 83.5† | 0.20 | ten minutes |

We expected a probe to tell a quiet host, and it does not. After the fourth had passed, the host stole 4.2 cores in the very next run. Stolen cores were recorded only for whole phases, so the four slow minutes that followed cannot be pinned on it.

`083340f4` has a [rule for links that are far behind](a400-a-backlog-fills-the-link.md#at-the-full-size), which was taken out again. It may have acted in the runs with faults, and in those four minutes.

## Three crews or four

`scripts/peak.sh peak --duration 100s --seed N`, in this order:

| seed | `--nodes-per-worker` | write p50, p99, p99.9, ms | the median second's p99 | cores | GB | stolen |
|---|---|--:|--:|--:|--:|--:|
| 1 | 667† | 19.6, 68.6, 167 | 33.4 | 21.1 | 5.3 | 0.20 |
| 1 | 500 | 19.1, 42.5, 62.0 | 33.0 | 21.7 | 5.8 | 0.03 |
| 2 | 667 | 18.2, 39.9, 72.7 | 30.8 | 21.1 | 5.2 | 0.02 |
| 2 | 500† | 19.5, 50.9, 106 | 33.5 | 21.9 | 5.9 | 0.01 |

Neither clearly waits less. Three crews save 0.7 cores and 0.6 GB. Four became the default because they [come back sooner from an outage of the store](a400-a-backlog-fills-the-link.md#at-the-full-size).
