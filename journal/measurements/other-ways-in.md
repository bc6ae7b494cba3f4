# The other ways in, against 0.2.0

The speed work of 0.4.0 was tuned to the peak. This times what the peak does not take, on `6a125c19` (0.2.0) and on `3f2eb2aa`. None was to be over 3 ms slower.
[Another entry](../decisions/other-ways-in.md) says what was done about the gaps.

    mkdir ../old && git archive 6a125c19 | tar -x -C ../old && make -C ../old build && make build
    scripts/ways.sh ../old/bin/mayfly bin/mayfly [ROW...]

Each run is 5 s after 1 s of warm-up, on a new cluster, with the two builds in turn. Ten cores of a 32-core AMD EPYC VM ran the cluster, the generator and any PostgreSQL 15.
The other cores and the one disk were busy with other work. Every answer was checked, and none was wrong. A † marks a generator that fell behind.

| row | load | generator |
|---|---|---|
| `client` | `ferrybook/client` holds, sells and reads back, on 20 routes by Zipf 1.1 | [one program](../../scripts/ways/main.go), built against each release |
| `library` | `mayfly.Client` puts, swaps and gets in `examples/kv` | the same |
| `away` | `client`, with PostgreSQL behind a proxy that adds 50 ms to a round trip | the same |
| `tls` | `--tls` and both tokens, on 20 routes or 300 | each build's `mayfly bench`, since an admin port with a token refuses another release |
| `plain`, `hot`, `unshared`, `postgres` | 20 routes; one route; one node a worker; PostgreSQL on the same machine | the new `mayfly bench`, with one seed |
| `streams` | 300 streams | the same |

A row's number is its writes a second, and 1 is one client. Each cell is write p50 and p99, in ms.

## The first table

| row | 0.2.0, delayed | new, delayed | 0.2.0, no delay | new, no delay |
|---|---|---|---|---|
| `client-1` | 13.8, 28.6 | 12.7, 26.6 | 4.3, 5.9 | 4.3, 6.5 |
| `client-500` | 10.2, 18.3 | 10.1, 18.4 | 4.6, 7.3 | 4.6, 7.6 |
| `library-1` | 12.6, 25.7 | 12.6, 27.1 | 4.3, 6.6 | 4.4, 6.1 |
| `library-2000` | 14.7, 77.7 | 12.5, 20.6 | 5.7, 11.5 | 6.1, 13.0 |
| `tls-500` | 10.2, 28.3 | 9.9, 15.7 | 3.1, 7.4 | 3.4, 17.4 |
| `tls-8000` | 12.3, 91.6 | 14.3, 74.8; 14.3, 35.3 | 7.3†, 143† | 8.8†, 320†; 8.5, 18.0 |
| `streams-500` | 14.1, 28.2 | 14.3, 30.3 | 2.8, 10.2 | 2.8, 59.1 |
| `streams-10000` | 17.9, 26.8 | 20.6, 30.6 | 10.1, 15.7 | 8.9, 13.7 |
| `hot-500` | 15.7, 28.9 | 15.4, 24.6 | 5.7, 11.8 | 5.6, 10.6 |
| `hot-5000` | 21.1, 33.3 | 20.6, 33.3 | 10.0, 15.9 | 10.6, 16.5 |
| `unshared-500` | 13.8, 30.5 | 14.0, 31.0 | 3.5, 20.9 | 4.6, 10.9 |
| `postgres-500` | 15.1, 28.8; 15.1, 31.1 | 16.8, 32.8; 17.2, 35.8 | 3.7, 8.6 | 5.7, 12.5 |
| `postgres-2000` | 18.0, 31.1; 19.1, 74.8 | 22.5, 46.6; 20.1, 35.6 | | |
| `away-1` | | | 56.7, 63.8 | 57.1, 95.2 |

The second run of `postgres-500`, its new one with no delay, and those of `postgres-2000` lasted 4 s. `away-1` has about 60 writes, so its p99 is the slowest.

On disks, no light load's median is over 1.1 ms behind. With PostgreSQL 50 ms away, a write takes one round trip.

**A p99 here is often the disk's.** A probe that synced a file of its own stalled for up to 128 ms, in the seconds in which other work wrote 100 to 300 MB, and every run beside such a stall had it in its tail.
In six runs of streams with no such stall, neither build had an append over 37 ms. But the new build met more stalls than 0.2.0, and that is not explained. At light loads it makes twice the syncs, and writes about three times the bytes, since it saves each mark.

## After WY1 and WY2

WY2's change [was then taken out](../bugs/wy2-a-read-took-two-round-trips.md), so reads of a distant server are slow again.

| row | 0.2.0, delayed | new, delayed | 0.2.0, no delay | new, no delay |
|---|---|---|---|---|
| `postgres-500` | 15.0, 31.6 | 16.1, 38.9 | 3.7, 12.0 | 4.7, 14.6 |
| `postgres-2000` | 18.6, 54.3 | 20.4, 48.6 | 7.4, 13.4 | 9.4, 25.9 |
| `away-15`, for 20 s | | | 55.4, 80.1 | 56.6, 76.7 |
| `plain-500` | 11.9, 19.7 | 12.0, 19.1 | | |
| `tls-8000` | 14.6, 22.0; 14.7, 22.0 | 14.9, 22.1; 16.5, 23.8 | | |
| `streams-10000` | 18.0, 28.5; 19.2, 29.7 | 20.6, 32.3; 21.8, 32.0 | | |

In `away-15` the median read took 54.4 and 54.5 ms.

**Every median is within 3 ms. The p99 is missed on a near PostgreSQL,** by up to 12.5 ms, **and on busy streams,** which are 3.8, 3.8 and 2.3 ms behind with the delay.
