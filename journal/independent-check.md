# An independent check of frames, crews, circles and successions

An independent checker, written from the documents and with no code of Mayfly's, recorded every try that its clients made while real processes failed under load.
It replayed each route's log in its own model of the ledger, and compared every answer with that. Each machine was a network namespace, and store calls took 10 ms at the median and 80 at p99.

**35 runs had 4.3 million tries and events, and about 600 faults. None lost a write or gave a wrong answer. Nine recoveries missed the five seconds, all on full cores, and one bug showed expiries late.**
The runs were of ten commits, from `1083e828` to `db66df73`. They had at most 100 routes and 1,200 customers a second, so they say nothing of the peak.

## What was checked

[The earlier list](promise-list.md) has the promises about durability, order, keys, expiry, the log, routes and backups. These were added:

| promise | how |
|---|---|
| Frames, and proofs in frames, keep all five promises | Workers shared and not; twin successors; lost, repeated and late mail; zombies; old and empty disks; three nodes with TLS and zones; PostgreSQL, with crashes. |
| A saved write outlasts a power cut | Each machine had its own ext4, which was shut down without its unsynced data. Further cuts came during the recovery. |
| A running worker takes routes on and gives them up | Up to six routes were created and deleted at a time. `--nodes-per-worker` changed across restarts, also under kills and zombies. |
| Above twelve machines, nothing changes | Sixteen machines, with partitions, hung `up`s, no UDP, and three machines put back by eight seconds. |
| A restore, an accepted loss or going back continues a prefix of the log that was named | Each stretch of history was judged alone, and then how they join. No index or booking's name came twice, and no stream of events spanned a change. Going back returned every write that the loss had taken. |
| `Last-Event-ID` resumes with no gap or repeat | Watchers moved between gateways, and each event was compared with the final log. |
| A 304 and a watched sailing are right, and never stale | Each was judged as the read that it stands for. A watcher must also follow a plain read within 2 s. |
| A stream has each append once, in order | Producers, keys and `If-Match`, with copies at once and calls that hang up. |
| `cb00b65`'s folders and backups open whole | Its programs ran under load, on one machine and on five. The changelog's steps followed, then a restore of its backup, and then a loss of the catalog. |

It did not reach wrong clocks, snapshots of memory, full or damaged disks, large routes, forks and trims of streams, users' own machines or the Go clients.

## What it found

**A watcher saw an expiry six seconds late.** A read says how long its answer lasts, and the gateway counted that from when the answer came. A stall of the shards had held it up.
`05957e9e` counts from when the read began. The test is `gateway.TestAWatcherSeesAnExpiryOnTimeAfterASlowRead`.

**Late answers.** The cores were shared with other work, and in each case below they were 92% busy or more, or the host's load was over 200. Only the later runs watched for pauses of the host. They saw no clock leap, and one pause of 1.6 s, in the overloaded run.

| fault | first write on every route | the same fault, with more room |
|---|---|---|
| power cuts of sixteen machines | 9.1 s | 2.1 to 3.1 s |
| a restart of nine machines with TLS | 7.7, 6.5, 6.5 and 5.2 s | 2.8 to 3.8 s |
| a restart into about 100 unshared workers | 5.8 s | not repeated |
| a crash of PostgreSQL | 5.6 s | 2.1 s at most |
| old disks, and a partition, with 100 routes on 170 workers, which overloaded the cores | 6.9 and 9.4 s | not repeated |

We take these for [O7 and the slow start with TLS](../docs/limitations.md), but did not trace them. Four of the runs on full cores also had 787 calls that took over 11 s to end, where a gateway allows itself 10.
Two had 429s with no fault, and 20 watchers that were over 2 s behind. Twice the admin port showed no leader for a route 6 s after a fault, although every route with calls had written within 2 s.
The overloaded run never showed all its nodes caught up at once. It replaced four workers a second, and a new worker's nodes show as `recovering` for up to 0.3 s.

**One long poll ended 0.15 s early,** with an empty page, after 9.85 s of its 10. Its route had been deleted while it waited, and it missed no write. This was not traced or mended.

## Whether the checker can fail

It noticed each of 45 ways of spoiling a good record. Three bugs were also planted in Mayfly:

| bug | result |
|---|---|
| shards do not sync | After one power cut, the routes did not come back. |
| a leader asks for no proof | 214 stale reads |
| a node gives its proof without testing its claim | 473 stale reads |

**At first the last two passed,** through thirteen pauses and partitions. A zombie that takes any write finds that it is fenced, and a gateway that has seen a newer write says so.
They show only if every worker and one gateway sleep while successors write, and then wake alone, to be asked only for reads that need no entry. That fault is now in the check.

The checker was wrong twice. It took terms that recur after a restore for two leaders, but a restore makes a new cluster. And in one run it read four logs only after a short retention had trimmed their ends, so those last entries were not judged.

## After the last fixes

At `15470f9a` eleven runs went side by side on 22 cores, which were up to 79% busy. They kept every promise, through 229 faults and 1.2 million tries. The slowest recovery took 4.7 s, after power cuts on sixteen machines.
A soak of 25,214 fresh seeds on that commit broke no check of safety. Two seeds were late. They are not traced, and are listed under Z75.
