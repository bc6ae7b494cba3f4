# One store round for a write, and what a read must prove

## The problem

A store call takes 10 ms at the median and 80 ms at p99, and a booking must take under 50 ms at p99.
Three of five nodes hide one slow call, but only if a slow call holds up nothing behind it. And every
call costs money, so the budget is 3.5 store writes a booking.

## What was tried

All variants are in commit `b0665d1`, behind environment variables, and were removed in `7bd8070`.
They were measured at `6911ad8`, on a quiet 32-core AMD EPYC VM, in three rounds of all of them in turn:

    TRIAL_CALLS=1 bin/mayfly bench --routes 200 --rate 4000 --lifetime 2m --warmup 3s --duration 8s

Times are in ms, and every run is shown. Calls and bytes are for each write, over all five nodes. There
is one read for each write. The warm-up was too short: processes were still touching fresh memory, which
these VMs make slow, so all the p99s are high and scattered. The first row's is 31 ms after 6 s or more.

| variant | write p50 | write p99 | store writes | bytes | store reads | messages | cores |
|---|---|---|---|---|---|---|---|
| **cumulative**, an entry every 8 ms at most, repeated after 30 ms | 18.6–19.7 | 77, 45, 42 | 3.7 | 1,930 | 2.5 | 8.0 | 11.1–12.0 |
| one batch at a time (`TRIAL_CALLS=1`) | 26.0–26.8 | 71, 70, 69 | 3.0 | 1,490 | 2.6 | 7.9 | 10.4–11.1 |
| never repeated (`TRIAL_REPEAT=1h`) | 18.2–18.4 | 39, 46, 39 | 3.6 | 1,890 | 2.6 | 8.0 | 10.2–10.6 |
| repeated after 15 ms | 18.4–19.2 | 36, 47, 45 | 4.3 | 2,050 | 2.5 | 8.0 | 10.8–12.0 |
| an entry every 4 ms (`TRIAL_PACE=4ms`) | 16.6–17.5 | 67, 52, 46 | 4.1 | 2,160 | 3.1 | 8.5 | 11.4–11.9 |
| reads through the log (`TRIAL_LOG_READS=1`) | 21.5–23.4 | 79, 80, 145 | 5.9 | 2,120 | 0.04 | 11.3 | 12.0–12.9 |
| cumulative, with `--store-spells` | 18.6–19.2 | 51, 48, 42 | 3.7 | 2,040 | 2.5 | 8.3 | 10.9–11.3 |
| one batch at a time, with `--store-spells` | 21.5–22.9 | 72, 57, 60 | 3.2 | 1,500 | 2.6 | 8.0 | 10.7–11.1 |

## What won

**Cumulative values.** One batch at a time is a fifth cheaper, and misses the goal in every run: a write
waits for the call in flight and then for its own. The gain shrinks when a node's calls are slow
together, but does not vanish, since it does not rest on a second draw being luckier.

**Reads through stored terms, or a later entry if one is coming anyway.** A read through the log wakes
four followers and makes five durable writes, and on a quiet route nothing shares them. Five store
reads wake nobody but the leader, and a shard answers them from memory.

**Repeating a slow call, narrowly.** With all five nodes up the table shows no gain beyond its noise,
for 0.7 more writes a booking at 15 ms. We kept a repeat after 18 ms for the times that this table does
not cover. With two nodes away, a write waits for the slowest of three calls, and a lost call needs
repeating in any case. That part is argument, not measurement; if store writes get dearer, this is the
first thing to give up. At the peak it costs 0.4 writes a booking (3.0 at 30 ms, 3.4 at 18).

**A pace that follows the load.** A fixed 4 ms gives the better median, and a fixed 8 ms the fewer calls
and bytes. The bytes come from the hottest routes, where each entry rides in three or four values; the
median comes from all the rest. So the wait between entries starts at 4 ms and grows by half a
millisecond for each command in the last one, up to 10 ms (`5cbc45d`). At the peak that cut the bytes
for a booking from 3,400 to 3,000, though the second run was the shorter.

## Wrong guesses

- We took store calls for the scarce thing. On one machine it is the disk's bandwidth: the shards
  reached its 300 MB/s before anything else gave way. A booking logs 135 bytes, and each node stores it
  four or five times over, in cumulative values, history, receipts and merges.
- We expected repeats to take 3 ms off p99. If they do, eight-second runs cannot see it.
- Letting a value rest on a base that is not yet confirmed would remove most repeated bytes. Recovery
  would then have to step over gaps, and a write could again wait for an earlier call. It was not built.
