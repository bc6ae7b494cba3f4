# What the fixes since 6a125c19 cost

[The manual](../docs/reference/performance.md#what-the-present-code-takes) has the method, and the runs of `aba5a963`. These are the earlier ones. † marks an invalid run.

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
