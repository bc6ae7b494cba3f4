# One copy of a booking

## The problem

A booking's details were stored four times: in the booking, in its sale's receipt, and in the history of both the hold and the
sale. Merges rewrote the first two at every level. On a heavy day tables were over half of all bytes sent to the store, and a route grown
to 200 MB of 1 KB bookings had written 40 times that in tables, on its five nodes together.

## The options

Only the last was built. The figures in this table are arithmetic, for one node and a heavy day's hold and sale.

| design | table bytes written | why not |
|---|--:|---|
| as it was | 1,480 | |
| merge receipts and settled bookings less often | | the copies stay, so a large route stays four times its size; and each new ID is tested against more runs |
| the ledger keeps details under a key of their own, which answers point to | 950 | two copies, and merges still rewrite one |
| the library finds repeated values by itself | | a value can be overwritten, so every write would have to read first, to learn whether an answer points at it |
| **the history is the only copy** | **450** | trimming must first move what is still needed |

The last is WiscKey's idea, with a log of values that we were writing anyway.

- A **receipt** is the index of its note in the history. A new ID still ends at a filter. A late retry costs one more read.
- A machine can **keep** a command and **quote** it in later answers. The ledger keeps each hold, and stores only a booking's state, seats and expiry.
  A decided command never changes, so its index in the digest is as good as its bytes.
- Before a table of history goes, the leader **salvages** it: for each living scope it writes full receipts and kept commands into the tree. One flush stores those rows
  and drops the table. Two guards take each kind of row away, and the simulator notices.
- A UUID takes 16 bytes in the history.

## Misses

One write in forty refunds an old booking, and a leader runs a command before it logs it. We had expected the pointer to make such a write dearer, with
two reads in a row. But a refund can be decided without its details. So it is logged at once, the quotation's fetch overlaps replication, and a new leader's replay
fetches no quotation at all. What must be in memory before a write is logged is then some 30 bytes a booking. Three things keep it there:

- Receipts have a family of their own, so they do not share blocks with bookings. Merges and a new leader's warming leave their blocks out of the cache.
- Blocks of history never leave the cache's probation.
- A cached block leaves out the prefix that its keys share.

That let the cache shrink from 256 to 48 KB a node, beside its first 32 MB.

## What it gave

All runs were on a 32-core VM that was very busy (load average 40 to 200), with the data in memory. Each is one run. Bytes and counts hold, and waits are only a hint.
`bench` prints bytes sent and read, and memory. Table bytes, misses and the times of single steps came from counters that were patched in for these runs.

Ten minutes of `mayfly bench --routes 150 --nodes-per-worker 150 --shards 5 --rate 3000 --lifetime 2m --duration 10m --http 2 --seed 7`, with the cache set
to what a node gets in a worker of 667. That is 7.5% of the peak. The first two ran side by side, and `bench` called both invalid for their late generators.

| | before (9419d84) | one copy (1973768), smaller cache | and denser blocks (a422250) |
|---|--:|--:|--:|
| table bytes written for each write, five nodes | 2,861 | 958 | **1,028** |
| all bytes sent to the store, likewise | 5,425 | 3,383 | 3,352 |
| all bytes read from it | 5,206 | 3,497 | 2,984 |
| writes that missed before they were logged | 0.66% | 0.27% | **0.18%** |
| the same, in the last two minutes | 1.27% | 0.75% | 0.56% |
| answers whose quotation came after the commit | | 0.47% | 0.60%; 0.90% at the end |
| memory of the workers | 811 MB | 475 MB | 431 MB |
| new leader, to the end of its replay, p50 / p90 | 60 / 340 ms | 42 / 143 ms | 25 / 51 ms |
| and to its first answer | 101 / 481 ms | 85 / 481 ms | 51 / 143 ms |
| the longest kind of step in a flush, p50 / p90 | 1.3 / 10.6 ms | 0.4 / 1.3 ms | 0.3 / 0.8 ms |

The last run had the newer store and a calmer host, which flatters its waits. It left 2.2 GB in the store, which would be some 30 GB at the peak (extrapolated).

A route grown with `--past 200MB --details 1000`:

| | before | after |
|---|--:|--:|
| table bytes written while it grew, five nodes | 8.1 GB | 1.2 GB |
| store used, at the end of that, on Pebble | 44.8 times its size | 14.5 |
| the same on the present store; and a minute later (three routes) | | **7.4; 5.9** |
| read for one random booking, at 2,000 a second | | **10 KB**, in 1.3 calls with the read's proof |
| gap between new holds when its leader is killed, under 1,300 old calls a second | 605, 464, 618 ms | 315, 317, 251 ms |

One route answered all of 2,000 such reads a second, at p99 57 ms. With 16 KB blocks and a load average of 110, three routes at once answered only 1,850 each.
On a calm host, 99% of every kind of step of a flush or merge took at most 1.1 ms.

## Trade-offs that we measured

| choice | result | kept |
|---|---|---|
| blocks of history of 8 KB, against 16 (1973768), four minutes side by side | calls read 407 bytes a write against 663; tables took 955 against 928 | 8 KB |
| Zstandard's fastest level against S2, on made-up blocks of history | 175 bytes a booking against 221, or 3% of all bytes sent; 102 µs a block against 28, and 450 KB in each worker | S2 |

## What it costs

- **History that is trimmed while its scopes live is read once and written again**, and merged from then on. Such a booking then takes one copy, in the tree. With
  `--log-retention 5s` and no retirement, the worst case, tables took 2,240 bytes a write.
- **CPU did not fall.** `go test ./internal/verify/bench/prefill -run - -bench Command -benchtime 500000x` gave 19, 28 and 23 µs against 16, 24 and 23 before, in pairs. Merges cost less, but a
  new ID now meets more filters. A small run's one table spans both of a scope's families, so its range of keys no longer rules it out.
- On simulated time a wholly cold leader's first write takes 6 ms more (`-bench FirstAnswer`: p50 43 and 58 ms on 2 and 200 MB, against 37 and 52).
  Those routes hold 2.2 times as many commands as before, and so does `--fill`, which takes that much longer.
- The library's history gives a quotation's index, not its bytes. Filling them in would cost a random read for each old refund in a page.
- If a scope is retired and its history trimmed while an answer waits for its quotation, the client is told to try again, and then gets `sailing_retired`.

## Left alone

A checkpoint still walks the whole list of tables, on every node. That took 0.15 ms at 200 MB and grows in proportion, so from about 1.5 GB it holds the loop for over a millisecond.
