# IDs that expire, deleted ranges and timers

**The problem.** We tried to lay a plain log out on the public library, and could not. Every write left a receipt until its scope was retired, so a trimmed
stream still grew. Keys could be deleted only one by one, within 2 MiB a command. Nothing ran without a caller, so nothing could free an expired stream.

The figures are from the tests of `internal/node/rsm`, in simulated time, with a store of 10 ms at the median. The options that lost were reasoned out, not built.

## IDs

| where the deadline is | verdict |
|---|---|
| a further argument of `Write` | A caller who works it out again for a retry makes a new command, and gets it twice |
| chosen by the leader | A late copy that comes after the receipt has gone looks new |
| **in the ID's text,** `until-1800000000000-x` | One string to keep, and any language can make it. Inside, the two parts are apart, so old logs and Ferrybook's keys never expire, whatever they look like |

One logged time both refuses an ID and lets its receipt go. It never runs backwards, and a snapshot has the time of its own deletions. So the argument needs no clock, and holds after a restore.
A leap does not put an ID's deadline off, as it does a lease's: a refusal is safe.

The receipts are one family in the order of expiry, so letting them go is one deleted range. In each scope's archive they would have needed a filter in merges, and a table that no merge reaches would have kept them for good.
A group that goes quiet logs one entry for the purpose, but only for a thousand receipts or more.

A caller whose clock is slow by more than the lifetime is refused. We wanted to repeat that write under a new ID unasked. That is unsafe: the first copy may have been applied just before the group's clock leapt.
Asking the time first would double the wait of every short-lived client. So the first such write fails, and the client goes by the group's time from then on.

One value, overwritten 300,000 times in five minutes, with IDs and a history of ten seconds: 2.0 MB stored and 2.7 MB of memory while it is written, and 5 KB and 0.3 MB a minute later.

## Ranges

| design | verdict |
|---|---|
| a tombstone for each key, written in the background | Reads all that it deletes, slows later scans, and frees nothing until a merge reaches the oldest run |
| range tombstones as rows, as in RocksDB | Rows have no sequence numbers here, and a merge moves a table at a time, so a tombstone would reach the output before the rows that it hides. Every read would look for one in every run |
| a generation for each range, in the key | The map of ranges grows for ever |
| **cuts, marked on the older tables in the manifest** | A table without any costs a reader one test of a length. A table that is wholly hidden goes unread |

Deleting 23.5 MB leaves 47 KB, and reads 1.2 MB, which is the two tables at its ends.

Getting rid of a cut takes a new copy of each table that it touches, a megabyte for each run. That is absurd for a stream of ten messages. So a range of at most 64 rows and 32 KB is looked up, and deleted key by key.
The digest has only the range, so that choice is no part of the format.

The model's trial catches the two races with merges: cursors that outlive a step, and a flush while a step runs. Each has a guard.

## Timers

A timer holds a command for `Apply`, so a machine needs no third method, and every wrapper of a machine works as it is. Its rows are described in [the code](../../internal/node/rsm/timer.go).

- The manifest has a time before which no timer is due. A group without timers pays one comparison for each commit, and one that sleeps knows when to wake.
- A timer that panics would block the head of the queue. A list of such timers in the leader would be lost with it, and grow. It is moved back in the queue by a logged command.
- A leap that nothing confirms puts a timer off. Leaving that to the machine would have let a wrong clock delete every stream with a lifetime.
- 200,000 timers in as many scopes, set within 20 s, had all fired 23.6 s after the first, on a leader that began cold.

## Commands of 1 MiB

A letter holds 1 MiB, as does a message of NATS by default, and the stock producer's batches are larger still. So a limit that spares a log from staging parts would need letters in fragments, and a
megabyte in front of the bookings on a shared worker. We raised it to 128 KiB, the most with which a page of history still fits a letter.

## What the simulator found

With scans in the workload, two seeds of 500 left a read unanswered for five seconds. With tiny tables a scan crossed over a hundred, and waited for each in turn. Now a scan that misses asks for as many further tables as it has passed.

At first each run counted only its own tables. One seed of 1,250 was still late: a lone node, on a machine that lost 5% of its packets, whose worker was replaced and whose shard restarted within the five seconds. Now the runs count together.
All 1,250 pass, but any change of timing gives that seed another story, so this does not prove it mended. What remains is [L5](../bugs/l5-calls-in-a-row.md).
