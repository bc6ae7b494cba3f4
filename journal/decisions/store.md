# The store shard: waking threads costs more than storing

At Ferrybook's peak the shards take about 140,000 small writes and 150,000 reads a second,
each with a delay of its own. We hoped to spend 3 or 4 cores on that. **Eight times what one shard
takes for its share is 9 or 10.**

All figures are from a 32-core AMD EPYC VM that other jobs were using, so compare only those
measured together. `BenchmarkPeak` gives one shard process an eighth of the peak, with 5 MB/s
of tables, from 25 or from 1,250 connections:

    CGO_ENABLED=0 go test ./internal/shard -run - -bench Peak -benchtime 20000x

## A goroutine for each connection, or one loop

The first server (1f09226) already had no goroutine or timer for a call: one heap held every
delay. Our guess was that this would do, and that Pebble would be the cost. It took 2.9 cores
for one shard, and half of the profile was the scheduler waking and parking threads for the
connections' readers.

| server | 25 connections: cores | write p50, p99 (ms) | 1,250: cores | write p50, p99 (ms) |
|---|---|---|---|---|
| a goroutine for each connection | 2.91 | 12.6, 82.5 | 4.20 | 12.9, 82.8 |
| the same, `GOMAXPROCS=2` | 1.34 | 12.5, 82.8 | 1.91 | 15.6, 86.4 |
| the same, `GOMAXPROCS=1` | 0.87 | 27.3, 575 | 1.04 | 183, 712 |
| **one loop, deaf between ticks of 0.5 ms** (b4f0c96) | **1.16** | 12.3, 82.6 | **1.42** | 13.8, 83.1 |

(Load average 6 to 15; built with cgo. The delay alone is 10, 80.) The loop owns its sockets,
so an arriving call wakes nobody, and it needs no locks and runs in tests on a made-up clock.

**Where it loses.** It is one thread. With a load average of 60 to 100 and 1,250 connections,
it could not get the CPU time that it needed, and the old server, with many threads, could get
more. Side by side, twice (0543029 against 1f09226): write p50 69 against 32 ms, and 136 against
64, on 1.1 and 0.9 cores against 2.4 and 2.1. With 25 connections both kept up: 14.0 against
13.8 ms, on 1.2 cores against 2.8. The cure for a shard that is short of a thread is more shards.

Changes that gained little, in runs of 30 s beside a base of 1.17 cores: calls taking effect
every 4 ms instead of 2, 1.17; that and ticks of 1 ms, 1.09, for 0.9 ms more on every write. In a
second set, memtables of 4 MB took 1.17 and those of 64 MB 0.97; we use 32, for the memory.

What is left is flat: writing to sockets 17%, the committer and its memtable 17%, flushes and
compactions 13%, the log and its fsync 12%, the scheduler 11%, reading calls 8%. The next gain is
fewer calls, or more of them for each connection.

## The runtime's monitor

At 550 calls a second a shard still took 0.18 cores and switched threads 6,400 times a second. A
quarter of it was Go's `sysmon`, which polls at 20 µs after it takes a processor from a system
call, and which any system call wakes if the program was idle. Raw system calls avoid both. With
`mayfly bench --routes 20 --rate 500`, side by side:

| | before | after |
|---|---|---|
| 8 shards (207c2f4) | 1.33 cores | 1.00 |
| the same at `--rate 5` | 0.21 | 0.13 |
| 105 workers, with package `quiet` (0543029), two runs | 1.50, 1.67 | 1.04, 1.12 |

## Should the fsync hide inside the delay?

It could: answering at the later of the two would make the observed delay exactly 10, 80. But a
store that took 5 ms would then look free, so the store's real time is added. With ticks and the
client, a read takes about 1 ms more than its draw and a write 2 to 3. What is free is *when* in its
delay a call takes effect, so those moments lie on a 2 ms grid and writes share an fsync.

## Pebble

The shards have since changed to [an engine of their own](engine.md).

Pebble shows a write before its fsync. Making every read wait for the commit in progress would put
an fsync into 150,000 reads a second, so each partition has a view of its synced fence and last item,
and only other reads wait, for their own partition alone.

Tables go to blob files. In one run of 2.6 GB at 80 MB/s, with small writes in between, Pebble wrote
3.0 bytes for each, log included; the small writes took 0.6 ms at p50 and 5 ms at p99, and the shard
opened again in 0.5 s. We did not measure it without blob files.

## PostgreSQL's boot

The obvious boot, the server's start time, is wrong: when one backend is killed, the server recovers
from its log without restarting. An unlogged row alone is wrong too, since it survives a clean stop,
and so a copy of the files, and `pg_dump` saves it. The boot hashes both, with the row's transaction
and the tables' file numbers. `TestBootChangesWheneverDataCouldBeLost` has eight such events.

## Can the tests fail?

Without Pebble's fsync, `TestAnswersSurviveAPowerCut` fails. Without the lock in PostgreSQL's `write`,
`NothingLandsAfterTheNextClaim` fails: the successor saw 64 writes, and later 65.
