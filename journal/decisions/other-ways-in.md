# PostgreSQL was the slowest of the other ways in

[Against 0.2.0](../measurements/other-ways-in.md), six of seven ways were within 3 ms at the median. PostgreSQL on the same machine was 1 to 4.5 ms slower, and 4 to 15 at p99.
One client with the server 50 ms away showed one round trip, as was wanted. But 15 writes a second showed a median read of almost two.

## What gained

A database's answers wait for its steps in order, so whatever holds one transaction holds a shard. Both changes shorten that wait, and add no mechanism.
The figures are of `away-15` for 8 s on two cores, each pair in turn.

| change | write p99, ms | read p50, ms |
|---|---|---|
| 0.2.0 | 75 | 55 |
| [A transaction is numbered once it has its connection](../bugs/wy1-a-shard-waited-for-one-new-connection.md) | from 140 and 117, to 96 and 92 | unchanged |
| [The test of a claim waits only for bids](../bugs/wy2-a-read-took-two-round-trips.md) | from 94 to 113, which is within that row's spread | from 98 to 58 |

With both, on ten cores for 20 s, writes took 56.6 and 76.7 ms at p50 and p99, for 0.2.0's 55.4 and 80.1. Reads took the same.

**Only the first was kept.** A transaction still has its number before it is sent, so a read that can have seen it waits for it.
We thought the second safe too, since a test's verdict depends only on the boot and the counter. Its entry says what it would have stopped catching.

## What lost

The first guess was the server's processor, since it takes 1.6 times what 0.2.0 did: 21.5 s for 13.2, in a run of 500 writes a second. At 2,000, `pg_stat_statements` gave a transaction 750 µs for its rows, 350 for its mark and 230 for `admit`.
So calls were made to [share transactions on a quick server too](../measurements/shared-transactions.patch), whenever a few were under way.

| 2,000 writes a second, delayed | write p50, p99 | the server's processor, s |
|---|---|---|
| 0.2.0 | 18.0, 31.1; 19.1, 74.8 | 15.1, 17.6 |
| no sharing | 22.5, 46.6; 20.1, 35.6 | 27.7, 26.1 |
| shared from one under way, for up to 2 ms | 20.7, 38.9 | 22.8 |
| the same, for up to 5 ms | 20.5, 227 | 20.9 |
| from two, for 2 ms | 21.0, 52.7; 21.8, 42.2 | 25.8, 26.6 |
| from two, for 5 ms | 22.4, 39.7 | 23.3 |
| from three, for 2 ms | 21.5, 56.6 | 26.6 |

It saves up to a fifth of the processor, and no time. Workers already merge their calls, so a shard seldom has two to join. It also failed the store's tests, and lets one blocked row hold strangers' calls.

Busy streams were the next gap: 2.6 ms at the median with the delay, though they are 1.2 ms quicker without it. In 0.2.0 a call waited for its commit within its injected delay, and now it waits afterwards.
A shard's commits are 2 ms apart under that delay. With 0.5 ms, the median went from 19.1 and 18.9 to 18.4 in both runs, and the shards from 0.96 and 0.88 cores to 1.13 and 1.20. The peak needs those cores, so the spacing stays.

## What is left

The rest of the processor goes on protections that 0.2.0 lacked: copies of keys and fences, hashes of each statement, and marks. The profile is flat.
One insert for all of a frame's parts would save about an eighth, by those counts. It was not built, since it changes the order of row locks.

A near server's p99 stays over 3 ms behind. The likely cause is that a snapshot's large transaction holds all later answers, on five shards at once. That was not traced.
