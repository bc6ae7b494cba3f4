# An answer, once given, never changes

## The problem

Only the leader runs the state machine, and the log held commands but not what they had answered. So each
new leader worked the log's tail out afresh, with whatever program it had. Outside tests of `bd4673a` found
three ways to sell a seat twice, and none of them logged a line:

- Rolling the workers back to a ledger without `extend` turned an acknowledged sale into a 409.
- One start with the wrong `--worker` rewrote acknowledged writes for good.
- A machine that took an order from a map gave one ID four answers under four leaders.

The same order of work, log first and run later, let one command do lasting harm. An answer over its limit
was logged, and then crashed every leader that met it: 33 worker crashes from one call.

## The options

Only the last was built. The others were weighed on paper, and their figures are arithmetic.

| design | what stays unprotected | cost |
|---|---|---|
| every node runs the machine, and they compare | nothing | every follower loads state and does the leader's fetches, which [snapshot.md](snapshot.md) was written to avoid |
| log the writes and answers instead of the commands | nothing; replay needs no machine at all | a hold rewrites its sailing's seat map, so an entry grows from about 100 bytes to 1 KB and more, on five nodes |
| each entry carries the digest of the ones before it | the answers since the last committed entry | a quiet route needs a second entry after each burst to close the window, which nearly doubles its store calls |
| **run first, and log the digest with the command** | nothing | the leader's state runs ahead of the commit; a fetch no longer overlaps replication |

We set out to build the third, since we expected to have to live with a window. Writing down what a planned
handover would need in order to close it (stop answering, log one more entry, wait, then hand over) showed that the
fourth is smaller. It also removes work: the leader used to run every command and query twice, once dry to
start its fetches.

## What running first demands

The state holds entries that may never commit, so three things wait for the commit: a write's answer, a read's
answer, and the pointer to a snapshot. A deposed leader throws its state away. Each of those four rules has a guard.

The last guard was at first not caught by its story. The kept state was wrong, but the next entry's digest noticed, and the
node recovered by itself. The story now has the stranded entry overwritten by the empty one that opens a term.

Reads are evaluated when they arrive, not when their proof does. Otherwise a busy group's read would wait for two commits, one for
its proof and one for the entries that its answer reflects.

## Versions

A digest finds a mistake after it has been made. Versions let an operator avoid it.

| design | why |
|---|---|
| the first new leader raises the version | lost: one new worker would make going back impossible, before anyone had seen the program run |
| **the program has a range of versions, and an operator raises the group's** | as in CockroachDB and Kafka. Going back is free until then |

The name and first version are in the group's catalog entry, and the present version in each entry and each snapshot's pointer. So a follower
knows whether it may stand without loading anything. A new group starts at the version that the catalog remembers, not at the
program's newest. Otherwise a route made during a trial would block the way back.

## Panics and limits

We had expected a command that panics to stop its group, since it would be in the log. Now it never gets there, so it fails alone, and the group
carries on. It still fails `/healthz` for 30 s, because no retry will mend it. A panic in a *replay* is a difference like any other, and
does stop the group.

A broken limit is a remembered refusal. It is flagged as well as raised as a panic, or a machine that recovers from panics would hide it.

A failure was at first answered at once, since it changes nothing. But it rests on the state, so a deposed leader told the retry of an
acknowledged sale that it had panicked. It now waits for a commit like any other answer, at the price of an entry if there is no other write.

## What the machine may change

An entry is encoded after the machine has run, so a machine that decoded its command in place changed the log. One that changed a value
from `Get` changed the cache, which only a sentence in the documents forbade. Now all bytes are copied on their way in and out, and the sentence is gone.

The price grows with the values. These are microseconds for one command of the ledger in `Draft.Add`, in single runs on a busy 32-core Xeon VM:

| live holds in the sailing | a change, without and with copies | a refusal |
|--:|--:|--:|
| 50 | 3.3, 3.3 | 1.6, 2.0 |
| 500 | 4.6, 7.0 | 1.6, 3.2 |
| 4,990, the most | 22, 48 | 1.7, 14 |

A buffer that is reused for each call would save the copies of `Get` their allocation. We did not build it, since a value would then change
under a machine that kept it.

## Memory, and a wrong guess

Snapshots fell due by bytes of log. With 1,200 answers of 100 KB the leader reached 258 MB. They now also fall due by the bytes in memory,
and the leader takes no entry while 12 MB wait for a flush. It peaked at 104 MB, which is where the collector's limit of 97 MB lets it go.

We thought that was all. But the successor then took **4.2 s** to serve. Followers copy snapshots more slowly than a leader can make them,
their logs were bounded only in bytes, and the new leader had to work out and store again most of the 240 MB. Each entry now says what it
added to the state, and a lagging follower takes no more than 32 MB of that. The successor then took 0.55 s. These are single runs, on a busy
32-core VM, with three replicas.
