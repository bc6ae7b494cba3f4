# An independent check of frames, crews, circles and successions

An independent checker, written from the documents and with no code of Mayfly's, recorded every try that its clients made while real processes failed under load.
It replayed each route's log in its own model of the ledger, and compared every answer with that. Each machine was a network namespace, and store calls took 10 ms at the median and 80 at p99.

**35 runs had 4.3 million tries and events, and about 600 faults. None lost a write or gave a wrong answer. Nine recoveries missed the five seconds, all on full cores, and one bug showed expiries late.**
The runs were of ten commits, from `1083e828` to `db66df73`. They had at most 100 routes and 1,200 customers a second, so they say nothing of the peak.

## What was checked

[The earlier list](promise-list-at-52f117e.md) has the promises about durability, order, keys, expiry, the log, routes and backups. These were added:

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

We take these for [O7 and the slow start with TLS](../../docs/limitations.md), but did not trace them. Four of the runs on full cores also had 787 calls that took over 11 s to end, where a gateway allows itself 10.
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

## A cluster that changes

The checker was then widened to moves, healing, drains, joins, trusted disks, the courier's backlog and the gateway's views.

**Eleven runs had about 1.9 million tries and events, 200 faults and 780 moves. None lost a write or gave a wrong answer. Seven of the runs failed a check of time or of healing,** as the list below says.
They were of `f3ebea88`, `a47f8f8b` and `74414947`, and shared five cores, which were mostly over 85% busy.

| promise | how |
|---|---|
| A dead shard's records are rebuilt, and a dead seed is replaced, with no operator | `--move-after` was 3 to 5 s, so pauses and partitions began moves too. The first keepers and mailbox servers died with the seeds. |
| A machine may come back as it was, older or empty. One that is gone runs nothing | Each of those, after a rebuild or a drain. |
| At 0 records, a drained disk can be thrown away | It was destroyed at once. |
| A machine joins with no file, and takes its share | From seven machines, and from twelve to more. |
| A move uses up none of the losses that a route can bear | Short random faults fell among the moves: kills, pauses, zombies, partitions, power cuts, and two old or empty disks. |
| Trusted disks lose nothing, if none has gone back | Machines died in a power cut, and later came back as they were or empty. The command ran five times, and the setting once. |
| Dead routes cost healthy ones nothing, and a call ends in 10 s | Three of a crew's shards or workers were paused for 13 s, under 1,000 or 3,000 new calls a second, with retries. Floods also met failovers. |
| A slow watcher only falls behind, and a stalled one is cut off | 66 watchers of a sailing with about 200 writes a second, through failovers. They were prompt, slow, stalled or reset, most on shared HTTP/2 connections with small windows. Three were curl and Node. |

It did not reach moves with zones, TLS, three nodes or PostgreSQL, nor a flood that fills the gateway's 131,072 places.

### Five seeds die

Of ten machines, the five first seeds were killed for good, each after the last had healed. Then the power was cut. Nobody acted, and nothing was lost.

| load | a healing took | longest silence of a route | every route wrote after the cut in |
|---|---|---|---|
| 40 routes; 1,800 calls a second, of which 1,000 were writes; two routes with 70,000 holds of a kilobyte | 17 to 37 s | 1.7 s | 3.1 s |
| 12 routes; 100 customers a second | 11 to 13 s | 1.0 s | 3.5 s |

That is a tenth of the rate that the goal names, and about a third of the size.

### What it found

- **Five restarts of several machines missed the five seconds:** 8.9, 8.7, 6.2, 5.8 and 5.3 s. The cores were 95% busy or more, but for the last, at 74%.
  In that one, a machine first joined another instance of the cluster, and restarted its servers 1.7 s later. We did not trace why.
- **`mayfly trust-disks` was slow.** From the restart to its end took 14, 19, 27, 31 and 40 s. Beside a dead seed it took two rounds, since shards without a record of the catalog got their warrants only in the second.
- **A route that was created 0.4 s before one of its shards died was never healed.** Its `PUT` had answered 200, and it first served when the machine came back, empty, 106 s later. That is by design, and the manual now says so.
- **In two of four runs with floods, thousands of calls took over 11 s by the checker's clock.** In the first, with four clusters on the five cores, healthy routes took up to 14 s too, and one watcher fell behind. Both times the checker itself stalled for up to 2 s.
  So curl then timed 24 calls in a flood of 3,000 a second: 9.52 s at most. But the checker did not stall in that run and saw no late call either, so the cause is likely and not proved.
  In the two runs without stalls, healthy routes answered within 79 ms. No gateway took over 143 MB.
- **One watcher's refusal took 13 s** to come through curl or Node, just after a restart on full cores. Its likely cause is [K138](../bugs/k138-a-watchers-refusal-was-late.md).
- **Every route once stopped for 46 s with no fault.** Other work had stalled the host's disk, and all ten shards' leases lapsed. Calls still ended in time.

### Whether the new parts can fail

| planted in Mayfly | result |
|---|---|
| a view drops an event that a watcher has no room for | Watchers lacked the last write. |
| all workers share one window, and a late call keeps its place | 194 of 220 calls on healthy routes failed. |
| a shard's count leaves out the routes' records | A shard with 0 records still had a node, and the counts did not add up. |

**At first the last passed,** because the checker believed the counts, and small routes moved before it looked. It now looks sooner, and adds the counts up. Even so, only one of five drains showed it.
It also noticed three new ways of spoiling a record. No bug that loses a write was planted in a move, so we do not know how often this mix would hit such a window.

The checker was wrong twice. It took two paused machines beside a dead one for a minority, and called a gap of 6 s late. And it kept the route that had never served, where it now deletes one.

### After the last fix

Fifteen runs at `63ef894e` shared 28 cores for six minutes, at 40 to 250 customers a second each. They had 257 faults and 1.2 million tries. Thirteen passed. The checker was wrong in the other two, and neither was run again.

- **It said that 22 writes were not in the log.** Its own record had a page with all 22 at their indexes. Of two final pages that overlapped, the judge had kept the shorter. With that mended, the same record passes.
- **It said that records had not caught up in 60 s.** Its fault had rolled back three of the catalog's five disks, and no record catches up while the catalog is down. They did once a disk was back. That flaw is [now mended](attack-sleep.md#where-the-checker-was-wrong).

## With sleep, all at once

Twenty-three runs at `88c25a4a` shared 28 cores for seven minutes, eighteen at a time. **The 21 that were judged had 388 faults and 1.2 million tries, and none lost a write or gave a wrong answer. But only eleven passed.**
Nine failed a check of time, and the checker spoilt three.

The cores showed as about 80% busy, but the host's load over five minutes was 199. A benchmark at the peak also ran on them by mistake, in the last three minutes. Every late answer came before it began.

### Late

| run | what failed | what the logs show |
|---|---|---|
| nine machines, TLS | A write 7.2 s after old disks, a cut zone and a restart of all | No error. We take it for the slow start with TLS. |
| sixteen machines | A write 5.7 s after power cuts | One launch was never heard from. |
| sixteen machines | A write 5.1 s after empty disks. Eight calls took up to 11.5 s to end. | Nodes claimed again, as they should. |
| seven that change, with sleep | A write 5.9 s after three machines were killed | Their shards first answered the keepers 2.7, 4.6 and 5.3 s after the restart. |
| five machines | One route's writes stalled again, until 6.4 s after two changes of packing amid cuts. After another fault, 100 calls took up to 12.7 s to end. | 106 claims were lost in 6 s, while keepers covered for each other. One gateway timed a call at 10.2 s itself. |
| one machine | One call took 11.1 s to end. | Those that were logged took at most 9.8 s. |
| twelve that change | A new route first served after 5.7 s, with no fault. | Nothing. The cluster had been ready for 3 s, and some other calls took 0.7 s. |
| nine, with sleep and 2% of mail lost | Three first calls took 2.1 to 2.5 s, where the checker allows 2. | One was a new route's. During the others, two of their route's nodes were replaced. |
| one machine, with sleep | A long poll ended 65 ms early. | [A410](../bugs/a410-a-long-poll-ends-early.md) |

We count all these against Mayfly. Starved cores are the likely cause of all but the last, and that is not proved. The checker's own timer never stalled for a second in these runs.

### Spoilt by the checker

- **`up` ended by itself.** An empty machine was told to join through one that was down, and gave [the documented error](../../docs/reference/startup-errors.md). The checker now names one that runs.
- **The upgrade of five machines was not judged.** `restore --in-place` came just after `up` was killed, and found one folder still locked. The checker had waited only for the command line to vanish, and went on without that machine. It now waits for the lock.
- **The upgrade of one machine never began,** since it was to follow that one.

### Three checks that had been changed after they failed

| change | verdict |
|---|---|
| Under a retention, each route must sleep, but not all at once. | It stands. The manual says that trims wake routes, and other runs still demand that all workers end. |
| A new route had five seconds from its first call, and not from its creation. | Too loose. It now has five from its creation, or two from a later first call. |
| That pollers wake no sleeper was no longer checked on a lone machine. | The manual allows a short waking for each gateway, but then nothing checked the default layout. It is back with that allowance, and passed: one route of five woke once, for 1.5 s. |

### On the final code

The same set ran once more at `95f4cd61`, with the checker mended. The host's load reached 530. **All 23 runs were judged, with 380 faults and 1.4 million tries. None lost a write or gave a wrong answer.** That includes both upgrades from `cb00b65`.
Fourteen passed, and nine failed a check of time:

- **Five recoveries were late.** Two restarts with TLS took 9.5 and 6.3 s, two sets of power cuts 6.8 and 5.1 s, and the upgrade of one machine 5.2 s.
- Fifteen calls in two runs took over 11 s to end.
- Fourteen calls in two runs got 429 with no fault.
- Ten calls of sleepers took over 2 s with no fault. Those that were printed took up to 2.8 s.
- One timer of 304 fired 4.1 s after its time, following a restart of every machine.
- Two watchers of the log got an entry 2.7 s after it was made, soon after the mailbox servers came back. They missed none.
- A long poll of 2 s ended 23 ms early, during faults. A410 does not explain that.

We found no fault of the checker in these. [Later runs](starved-check.md) showed the same symptoms on starved cores, and none with cores to spare.

## At `a9e909b4`

The 28 runs were made twice, with the same checker and limits. **No run that was judged lost a write or gave a wrong answer. But the first pass failed, and the second does not undo that.**

| pass | runnable threads, median | kept | late | broken | killed unjudged | faults | tries |
|---|--:|--:|--:|--:|--:|--:|--:|
| eighteen at a time, on 24 cores shared with simulations | 788 | 4 | 13 | 4 | 7 | 233 | 0.8 million |
| eight at a time, on 28 cores | 77 in its first half | 26 | 2 | 0 | 0 | 437 | 1.6 million |

In the first, a recovery took up to 11.7 s, and a call 13.1 s to end. Of the unjudged runs, one took 14.9 s to answer through every gateway, and in another three calls to go back to a predecessor timed out. These four were broken:

- **At full launchers beside a dead shard, no route of twelve served for 49 s,** until the fault ended. The keeper dismissed one crew twice, 31 s apart. That fits the price of [A120's rule](../bugs/a120-sent-away-before-the-memo.md), whose findings stand for 30 s, but is not proved. In the other three rounds, some route served within 4 s.
- Two routes took 5.6 s to write beside three disks that had gone back, with about 1,000 threads runnable.
- Three idle routes were still awake after 31 s. A keeper had briefly missed another meanwhile. We did not find the cause.
- A log could not be read whole, which was the checker's fault. The retention trimmed seven indexes before it had read them as a page. With its watchers' events, the log has all 2,013 decided answers' keys at their indexes.

These two were late in the second:

- **A power cut just after the fifth seed's healing took 8.3 s,** and the host showed no stall. One node of each of many groups, the catalog too, first logged a claim after 6 s, all within 0.2 s. That looks like a fixed wait and not like starvation. The cause is unknown, and no test shows it.
- With 2% of mail lost, a route's first call took 2.3 s, for 2.

The runs have at most 40 routes, so they do not fill a worker's [turns to read logs](../bugs/a400-a-backlog-fills-the-link.md). The checks of held refusals and of rot pass even if no refusal is held or no damage is read. In the first pass, no held refusal was seen.

In a fresh clone of `ec71a472`, which has the same programs, `make run` sold a seat. So did the programs from its archive, outside the checkout.

## At 7bbd4f71

A model tester made ten runs under faults, five on 5 machines and five on 15 or 16. Seven had a process for each node. In 515,000 tries of bookings, 23,600 of streams, 107,000 events and 32 restored backups, no saved write was lost and no answer was wrong. Its checker caught all 40 planted errors.
It saw A38 and L3. Otherwise the slowest first write after a fault took 4.3 s. It did not check PostgreSQL, DynamoDB, wrong clocks, slow networks, erasure or accepted losses.

We also ran all 138 scripts with which model testers had shown the bugs of `6a125c19`. All passed but these:

| script | why |
|---|---|
| RE2 | Its power cut beside a dead machine is what is open of L3. |
| CL1, CL2, CL10, SM10, XD8 | Their token files have a short secret alone on a line, which K141's fix refuses. With 64 hexadecimal digits in its place, each passed. |
| XB2 | It [fails in its own code](../bugs/xb2-a-resumed-gateway.md) at a second attempt. With that mended, all five attempts were right. |
| RE1, RE4 | Each failed once, at a load of about 130 on 32 cores: a power cut took 6.8 s, and 11 routes served where 12 must. We take those for K131, but did not trace them. On two quieter cores, RE1's 20 cuts took 3.8 s at most, and RE4 had 18, 18 and 15 routes serving. |
