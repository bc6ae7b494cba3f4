# Messages between groups

## The problem

Most of a ferry line's orders are returns, and no command spans two routes. A model tester's crash between two calls left half a trip sold, and to do it safely by hand took 12 calls and a recovery job.
So any state machine needed a way to have a command applied in another group, once, with no client alive. A group that sends nothing may pay nothing.

The outbox follows Restate's. None of the rejected options below was built, so they have no numbers.

## The outbox

| option | why not, or why |
|---|---|
| A timer for each message, due at once | A timer's command is 1 KiB, a firing is logged before the work and not after, and an old timer is taken for a fatal one. |
| A row for each scope and name, as the model has | A new leader could not find the rows without a scan of all scopes, and every deleted row would lie in its way. |
| **One family in the order of the log, with the first index in the manifest** | Chosen. A new leader scans from there. The order within a name lives only in its memory. |

A scope counts its rows beside its data, and not in its archive, which is not kept in memory: each reply would have waited for a fetch. Only `Retire` reads that count, and only in a group that has any rows.

A recheck is a row too, and so is the sweep that finds the scopes to recheck. They then get retries, sleep, `Retire`'s wait and the count of what is overdue for nothing. Timers would have needed a second kind of name, since a scope and a group do not fit in one.

## When things go

- **The next message of a name waits until the last reply is committed,** not only heard. Otherwise a new leader could send the first again after the second, which matters if the first had `ErrGone`. It costs a sale nothing, since its own entry comes after that reply's.
- **A client was answered once the replies were heard,** but for `ErrGone`, which has no receipt behind it. That made reads stale, and [it now waits for their commit](answers-after-replies.md).
- **Only a client's write waits for replies.** If a message's did, a message back to its sender could wait for one of the same name, in a circle.
- **A held write leaves its leader's watchdog and backlog, and its gateway's window.** Otherwise eight writes for a silent route would have shut their own route's line, and its leader would have resigned. That took one new verdict, `Held`.
- **`Retire` in a command that cannot wait leaves the scope open until its last reply.** We first meant to close it at once. But then it must either answer `ErrRetired` while its own messages are on their way, or put others off, and two such scopes would wait for each other.

## Eras

| option | why not, or why |
|---|---|
| The highest floor in the catalog | Every new route of a restored cluster has a floor, so each would stop all messages. Two losses in one millisecond have the same floor. |
| A number for each pair of groups | A loss would disturb only its peers. But the model has checked one number for all, and not this. |
| **A number in the entry of the route that was set back, from a counter in the catalog** | Chosen. A restore gives all entries its floor. It needs no new query, and the shards' copies have it. |

A keeper tells a leader whose report shows an earlier era, so a group with no peers is never told, and logs nothing. Its first message gives it its sender's era. A sleeper's note has its era, so only those with peers are woken.
A group's own setback is logged whatever the numbers say. A restore under a wrong clock may give a lower number than one that a group's dump has seen.

Two things were added to the design. `Tx.Note` gives a reply a place in the history, which a feed needs. And an answer to a message is at most 4 KiB, so that 64 of them fit in a letter.

## What it costs

One machine's three cores ran everything: 20 routes of five on shared workers, a store of 10 ms and 80 ms, and `examples/bank` through the Go client, for 4 s a run.

| clients | a deposit: a second, p50 and p99 in ms | a payment to a random route |
|--:|---|---|
| 8 | 707, 10.8, 18.9 | 309, 25.4, 38.3 |
| 8 | 708, 11.0, 17.9 | 298, 26.5, 36.2 |
| 8 | 719, 10.7, 18.6 | 324, 24.5, 35.5 |
| 200 | 13,165, 14.9, 22.8 | 4,656, 41.6, 70.4 |

So a payment takes two commits and about 4 ms. We guess that those are the pace between entries, since a client's next write follows the entry of its last reply.

For groups that send nothing, `worker.BenchmarkCrew` had 94 allocations a call before and after. Its workers' turns took 77.8, 78.5 and 78.3 µs a call before, and 74.3, 73.6 and 79.8 after, run in turn.

## What was checked

The simulator ran 2,500 seeds with 161,000 messages: 1,500 plain, 600 with accepted losses, and 400 with those and sleep. No check of safety failed. Three runs missed a limit, and are beyond the seeds that the tests run:

- Seed 322, plain and with losses, has 100 clients and tables of a few rows, and used up its 3,000,000 events. The plain one passed with a higher bound, which we tried only to see whether it spins.
- In seed 256 a succession took 31.7 s after the faults, where 30 are allowed. The time went before its log was chosen, which no code for messages has a part in. Its tables are as small. We did not trace it further.

Its losses lose nothing, so it shows that eras are logged and rechecks run, and not what they mend. `mayflytest` and the bank's test do that, and `e2e` does for one loss on real processes. [ZF1](../bugs/zf1-senders-took-their-receivers-places.md) was found by reading.

A `Replied` or a `Recheck` that hung, or ended its process, at first took each new leader in turn: see [ZJ1](../bugs/zj1-a-reply-that-hung-stopped-its-route.md).
