# S7. A refill stood still on a narrow link, and the worker's memory grew

**Showed.** With 50 nodes a worker and a link of 200 Mbit/s, a refill stood still for 13 s, and a worker grew to 820 MB. In a model of 2,000
workers that share a shard's link of 10 Gbit/s, no table arrived at all.

**Found by** the first search of `52f117e`.

**Cause.** A connection still sent calls that had timed out, and their repeats queued behind them without limit. And each copier repeated its write after
100 ms, so none of thousands ever had enough of the link to finish in 1.5 s.

**Fix.** A connection is given up if what it writes has not left in 1.5 s. A copier whose write was late waits twice as long each time, up to 8 s, but only
while the shard takes a small write ([S13](s13-yielding-to-a-hung-disk.md)). After an outage it goes on at once. A link that thousands share has been tried only in the model.

With 50 nodes a worker and a link of 100 Mbit/s, one run each, a refill of 188 MB had taken 50 s and sent 630 MB. One of 154 MB now took 14 s and
sent 168 MB. The keeper said of two workers then, and of one now, that they could not reach a healthy shard.

**Cost.** A copy may go on up to 12 s late, with the jitter, after a time in which its shard took small writes and was too slow for tables.

**Test.** `remote.TestAFloodOfTablesGetsThroughANarrowLink`, `record.TestCopiersThatShareALinkGetThrough` and `TestACopierDoesNotYieldToAnOutage`.
