# Routes that sleep

**Problem.** Functions are used so as to pay nothing for idleness, yet 10,000 idle routes took 1.5 cores and 3.9 GB. The goal was 100,000 routes on one machine, of which 2,000 are awake.
This entry is about the mechanism. [The manual](../../docs/operate/sleep.md) says how it behaves, and [the performance page](../../docs/reference/performance.md) has the figures at full size.

## Who says that a route is awake

| option | |
|---|---|
| The catalog, as [crews.md](crews.md#who-chooses-the-crew) foresaw: a sleeper has crew 0 | Each wake would be a write to the catalog, and to its copies. No route could wake while the catalog is down. Not built |
| A route keeps its stored crew, whose workers come and go | 100,000 routes make 200 crews, and 2,000 that are awake at random touch them all: 1,000 workers where 20 would do. Not built |
| The group logs that it sleeps, and its nodes agree | A second protocol beside Raft, which must still survive a kill at each step. Not built |
| **One keeper makes up crews, and stores nothing** | A sleeper is a group whose workers have gone, which the fence makes safe already. A new keeper calls the roll, as it always has |

The price is that couriers must ask where a route runs, and that one keeper's loop has all routes that are awake. To share them out, keepers would have to agree on a division that holds while the catalog is down,
and each share would keep five workers of its own at night.

The keeper reuses what a change of packing needed: offers to running workers, recalls, and the count of moves that tells a node from the one before it.

## What a sleeper still owes

**An empty page must be true.** A long poll has to include all that was acknowledged before it began. The keeper's word that a route sleeps is no proof, since another keeper may have woken it.
To wake the route for each poll would have kept every followed route's workers alive. So the keeper reads a majority of the records, as a leader does for a read, and also checks that none has a later entry.
That is five reads a poll, and the only part of sleep on which safety rests. Event streams need no proof, and cost a letter each way every three seconds.

Two followers turned out not to wait only. A watched sailing is read every 30 s in case the clock has leapt, and the library reads a page every 2 s in case the log has gone back. Those reads are now marked, and wake nothing.

**Timers and erasure.** A leader reports when it next has work. A keeper that restarts forgets that, and would have had to wake every route once to ask. So each node stores a note as it leaves, which holds only while the log ends where the note says.
A write that races with the order to sleep makes the note wrong, so the keeper reads it back two seconds later. That one check also covers a lost order, and a worker that dies as it leaves. No node needs to refuse to sleep.

Garbage is usually deleted ten seconds late, for the sake of peers that are copying. A node that falls asleep deletes it at once, or an erased name would stay on disk until the next call.

**Suspect records.** The keeper watches the shards' boots, and wakes sleepers in turn so that they rejoin. New routes are woken once too. Skipping that would have saved minutes after 100,000 creations,
but a route that has never run needs the catalog and all its shards, and so could never be healed. A damaged table changes no boot, so the keeper also asks `up` for the shards' doubts.

## A sleeper's first call

| | p50, ms | p99, ms |
|---|--:|--:|
| simulated, onto running workers | 123 | 207 |
| the same, after 700 bookings of about a kilobyte | 124 | 240 |
| simulated, with cold starts of 100 to 300 ms | 361 | 473 |
| the same, with all five launched at once (`a85950aa`, removed) | 354 | 492 |
| real, onto running workers, with pasts of up to 3 MB | 131 | 234 |

The simulated rows are 300 wakes each, on a store of 10 ms at p50 and 80 at p99. The real one is one run of `bench --scenario wake` with 2,000 routes and 200 wakes, on a few cores of a busy machine.

A waking node skips the 160 ms that a new worker leaves its leader to greet it. And its orders name the couriers that wait, so the first leader calls them and no retry is waited for. Neither was measured by itself.

On ten shards with 400 sleepers, a drain of 200 records took under 10 s. A hung shard's 243 were rebuilt within 20 s of its stop, with `--move-after 8s`. With the catalog's majority and so some of their own shards hung, three sleepers answered in 0.2 to 0.8 s.

## What went wrong

The simulator found the first four, all as late answers or workers that never ended. It found no wrong answer.

- **Two keepers fought.** One that could not reach the launchers seated routes in a shift that it could not staff, and recalled the workers of the keeper that covered for it. "The later seating wins" was the wrong guess. Now a seating with no worker yields to one that has some, and recalls nobody.
  That also lets a route that changes shifts serve until its new workers are there.
- **A deaf keeper kept its place for 3.2 s.** Routes that are awake do not care, but a sleeper's call was late. Where routes sleep, a keeper now says that it is deaf after 0.9 s instead of 2.2.
- **A keeper that had been paused waited 4.5 s for its roll call,** having taken its own pause for slow mail. That wait now has a bound.
- **Equal snapshots were demanded of all nodes.** A former leader may have a later one, and never copies an earlier, so its route never slept.
- **Routes that were down took every place in the rounds,** as after a restart beside a dead shard, and the healthy ones never rejoined. This was found by reading. They now give way after 30 s.
- **A sleeping group of streams would have erased a deletion a week late.** The day that an erasure waits runs from the flush, which nothing woke it for. This too was found by reading.

After the first five, 3,640 seeds with sleep all passed. Nodes fell asleep 96,000 times in them.

## Left out

- Each request for a stream begins with a read, so a client that polls a stream keeps its group awake.
- `mayfly upgrade` counts as a call on every route, 64 at a time.
- Shifts are split by calls a second, and not by processor time, so a costly state machine needs a smaller `--nodes-per-worker`.
