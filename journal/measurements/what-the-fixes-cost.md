# What the fixes since 6a125c19 cost

[The manual](figures-up-to-0.3.0.md#what-the-present-code-takes) has the method, and the runs of `158cc15c`, after which the write path changed only on DynamoDB. These are the earlier ones. † marks an invalid run.

## At aba5a963, with three witnesses of a step

The fourth witness shows no cost at the peak or on 160 machines. On 1,000 the later runs are slower, but all are invalid.

| | `6a125c19` | `aba5a963` |
|---|---|---|
| `scripts/peak.sh peak --duration 15s`: write p99, ms | 42.5, 26.5, 28.4 | 197, 85, 120 |
| its p50, ms | 19.7, 17.2, 17.5 | 30.2, 25.6, 30.2 |
| its cores | 18.7, 18.1, 18.5 | 20.3, 20.7, 20.7 |
| `scripts/peak.sh restart-all --repeat 1 --duration 15s`: write p99 before the restart, ms | 28†, 28†, 38† | 55†, 188†, 64† |
| its longest gap for new holds, s | 3.8†, 2.8†, 3.8† | 3.5†, 3.8†, 3.6† |
| 160 machines, phase `steady`: write p99, ms | 21.0, 20.7, 21.1 | 42.0, 39.2, 39.9 |
| their cores | 13.1, 12.5, 13.9 | 17.7, 16.8, 17.3 |
| 1,000 machines, likewise | 28.7, 33.5, 39.4 | 142, 186†, 183† |
| their cores | 19.7, 18.2, 18.0 | 22.9, 23.0†, 22.2† |

## At fb36de0d, before the census

| | `6a125c19` | `fb36de0d` |
|---|---|---|
| `scripts/peak.sh peak --duration 15s`: write p99, ms | 36.1, 28.9, 31.7 | 365†, 164, 76 |
| its p50, ms | 20.0, 18.2, 18.3 | 52†, 29.8, 26.5 |
| its cores | 19.1, 19.0, 18.9 | 20.3†, 20.8, 21.0 |
| `scripts/peak.sh restart-all --repeat 1 --duration 15s`: write p99 before the restart, ms | 48†, 27†, 26† | 96†, 70†, 85† |
| its longest gap for new holds, s | 4.9†, 3.2†, 3.3† | 3.9†, 3.3†, 4.0† |
| 160 machines, phase `steady`: write p99, ms | 21.2, 21.1, 20.9 | 29.7, 29.8, 29.6 |
| their cores | 14.1, 13.2, 12.4 | 15.7, 16.4, 15.0 |
| 1,000 machines, likewise | 38.7, 41.0, 29.4 | 77†, 68.6, 69† |
| their cores | 18.8, 17.6, 17.4 | 22.4†, 21.6, 20.7† |

## At c4dca45c, on a busy host

We lost these peak runs' p99 to a wrong filter. No answer was wrong, and no write unanswered.

| | `6a125c19` | `c4dca45c` |
|---|---|---|
| writes a second | 42,986†, 43,231, 43,257 | 43,386†, 39,335†, 43,100 |
| longest gap, s | 1.2†, 0.4, 0.1 | 1.4†, 2.3†, 0.2 |
| seconds that the VM's cores waited for the host | 549, 154, 67 | 764, 299, 11 |
