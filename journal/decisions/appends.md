# The bytes of an append

**The problem.** One stream stopped at 18,000 appends of 256 bytes a second, with cores idle. And each append wrote 10 kB to disk, so 100,000 a second overloaded it. Both had one cause.

**Method.** Four cores of a busy machine, the usual store delay, no kills, and one run for each row. Those cores cannot make the real rates, so fewer and longer appends carried about the same bytes.
A patch that was not committed counted the bytes of each kind that the workers wrote. The figures are bytes on one node for each byte of log entries.

## The floor

Five copies of 256 bytes are 1.3 kB. A log and one table on each node make it 2.6 kB. The disk store's own cleaning is no part of the problem: the disks took 3 to 4% more than the workers wrote.

## One stream

We had blamed the leader's 2 MiB of log. That made an eighth of the refusals. The rest were for its backlog, while followers dropped 1,573 appends because their copies lagged.
A follower reads each table and writes it, so it moved 2.3 + 2 × 3.6 bytes for each one logged. At 6.4 MB/s that is 61 MB/s, and a worker schedules 60 of its 75. No larger limit could have helped.

| 2,900 appends/s of 2,200 bytes | log | history | flushes | merges | answered a second | p50, p99 in ms |
|---|---|---|---|---|---|---|
| before | 2.28 | 1.01 | 0.98 | 1.65 | 2,384 | 176, 9,110 |
| after | 2.87 | 0.01 | 0.98 | 0.01 | all | 25, 40 |

Neither row has live readers. With 20 of them, p99 was 57 ms, and they were 0.7 s behind at p99 where they had been 18 s.

**The goal of 50 ms is not shown at the real rate.** 20,000 appends of 256 bytes a second take three of those four cores, which others were using too. With the data in memory all were answered, at a p99 of 53 ms.
On the shared disk p99 was 1.5 and 2.3 s, and 3.7 s with 20 readers. In the two runs that we looked into, the leader's log grew though its checkpoints were quick, and the leadership then moved.
We take that for want of processor time, and have not proved it.

## Many streams

This is one group's share of the large run: 1,250 streams in one group, and 6,250 appends/s of 600 bytes for 16 s. A longer run merges once more for each eightfold growth.

| | log | history | flushes | merges | disk, MB/s | p50, p99 in ms |
|---|---|---|---|---|---|---|
| before | 2.92 | 0.97 | 0.97 | 1.87 | 144 | 28, 55 |
| no bodies in the stored history | 2.80 | 0.03 | 0.97 | 1.78 | 122 | 25, 56 |
| and flushes of 512 KiB, merged 16 at a time | 2.68 | 0.03 | 0.95 | 0.90 | 99 | 24, 56 |

## The changes

All are for [bulk trees](../../internal/node/lsm/bulk.go), which only the streams have. So bookings and older data are read and written as before.

- **The stored history keeps a body's digest.** That is all that a repeat needs. The last 2 MiB stay whole in memory for live readers. A gateway that is further behind has its readers read their streams.
- **Flushes are larger.** They had been 160 KB, since a log that has read 64 blocks is flushed early, and appends to many streams read that many at once. Our first try missed this, and changed nothing. A new leader now has more to fetch, which we have not timed.
- **A long stretch of one stream gets a table of its own, and merges move tables that overlap nothing.** We did not run one stream without it. A test in simulated time bounds what is written over two levels of merges at 1.15 times. Those tables are half the usual size, so the manifest fills twice as soon.

**Not built.** Rows that point into the history would write each byte once, but a page of a quiet stream would take a fetch for each append.

**What is left** is mostly the log. Each of its values carries all that is unconfirmed, which cuts the store's tail, and so an entry is written almost three times.

## At the real rates

On a quiet 32-core VM both rates are carried, and one stream's p99 was 43 ms. So its seconds on four cores were not the design's. At 100,000 a second over 10,000 streams, p99 stays near 58 ms, for a goal of 50.
Each figure is one run of 8 to 12 s. VMs differ, so compare within a column. The switches are not in the history, and none was kept.

| p50, p99 in ms | VM A | VM B | VM C | disk, MB/s |
|---|---|---|---|--:|
| as it is | 36, 88, with 0.8 cores stolen | 34, 61, with 1.1 stolen | 33, 59; 33, 58 | 700 |
| the data in memory | 31, 55 | | | |
| followers copy a checkpoint 25 ms after each other | | 30, 53 | 34, 64 | 690 |
| and background reads get no burst | | 32, 58 | | 670 |
| entries 14 ms apart, in place of 10 | | 34, 59 | | 600 |
| entries 6 ms apart, and batches 1 ms | | | 31, 59 | 850 |
| twelve gateways | | | 38, 63, with 0.8 stolen | 730 |

**The worker's link.** A value of the log is about 100 KB here, since it carries all that is unconfirmed. So it queues behind tables of 1 MB, which take 13 ms each, and all four followers copy those at the same time.
With one group on three busy cores, lifting the cap on bandwidth took p99 from 50 to 40 ms, though other runs of the same code ranged from 47 to 62. Copying in turn should have cured that, and showed no steady gain.

**The pace of entries** trades waiting for bytes, and the two cancel out at p99. Rarer collections in the workers gained nothing on those three cores.

**Where the 17 cores go.** Workers take 6.6, of which the state machine is a fifth, and encoding store calls an eighth. Gateways take 6.3: 30% in handlers, 19% in reading HTTP/2 and 11% in writes. Shards take 3.0, and mail 1.2.
Handlers now get their stack at once, which took its growth from 11% of a gateway to 4%. A feed decodes without allocating, and a worker keeps a large write buffer while it uses it. Neither of those was measured alone.

**The generator** was 4 ms late at p99 on VM C, and 17 ms with one stream, where it had been 1.5. We think that its timers shared threads with the watchers of its sockets, which nap.
It now starts appends as it does bookings, on more threads. That has not been run on 32 cores.

**Not built:** writing each entry of the log once, under a key of its own, with a shard that skips what it already has. That would take an append from 7.1 kB to about 4.3 on disk, but not on the link.

## A body that is too long, over HTTP/2

Beyond 16 MiB it is now answered without waiting for its end. We first sent a reset with no error after the answer, as the RFC allows. Go's client took that well, but curl 7.88 reported only the reset. So the stream is left for the client to end.

## Erasure

A short deleted range is only hidden by deletions of its keys, and a long one is swept only when it is half of a table. Marking every deletion on the tables would rewrite one table in each run for each small stream.
So the manifest notes the time of the first deletion, and a day later all runs are merged into one. That also takes old heads and timers. A full group of 100 GB pays about 1 MB/s on each node for it.
