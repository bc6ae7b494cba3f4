# Runs on PostgreSQL

PostgreSQL 15.18 with default settings, one server for all 8 shards, 20 routes, one node a
worker, on a 32-core AMD EPYC VM. **The machine was shared with other jobs**, and its load
average is given: above 32 the waits say more about that than about the store. Each row is
one run of 30 s, and every answer was right.

    bin/mayfly bench --routes 20 --rate 500 --store URL

| commit | store | delay | load | write p50 | write p99 | read p99 | shards' cores |
|---|---|---|---|---|---|---|---|
| a9a2ae0 | PostgreSQL | 10, 80 ms | 38 | 16.8 ms | 33.8 ms | 33.8 ms | 2.37 |
| 676da3d | PostgreSQL | 10, 80 ms | 122 | 29.1 ms | 81.4 ms | 71.7 ms | 1.50 |
| 676da3d | Pebble, at the same time | 10, 80 ms | 122 | 30.7 ms | 98.8 ms | 83.5 ms | 0.97 |
| 676da3d | PostgreSQL | none | 130 | 13.6 ms | 51.7 ms | 42.0 ms | 1.78 |

In the second row PostgreSQL itself took 2.2 cores, and had 64 connections. It has not been
tried at higher rates; Ferrybook's peak is 80 times this one.

    bin/mayfly chaos --routes 20 --rate 100 --store URL \
        --faults crash-database,kill-leaders,pause-leaders,storm,kill-shard,pause-store,kill-everything \
        --crash-database 'pg_ctl -D DIR -m immediate stop; sleep 3; pg_ctl -D DIR -l log -w start'

At a9a2ae0, with a load average of 40 to 70, all five promises were kept. So they were in a
shorter run at 676da3d, with a load of over 100 and two crashes.

| fault | until every route writes again, a9a2ae0 | 676da3d |
|---|---|---|
| the database crashes (counted from its return) | 558 ms | 346 and 601 ms |
| 30% of the workers are killed | 509 ms | 303 ms |
| leaders are killed | 246 ms | |
| leaders hang (the store later rejected 14 of their writes) | 576 ms | |
| every shard hangs (counted from their waking) | 507 ms | |
| `kill -9` of all of Mayfly | 2,182 ms | 2,530 ms |

## A synchronous standby

With a synchronous standby on the same machine, and calls made one after another, a write took 2.7 ms where it had taken 0.8, and a read 2.8 ms where it had taken 0.3
(`go test ./store/postgres -run - -bench Calls`).
