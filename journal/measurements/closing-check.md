# The closing check of 0.4.0

A model tester who wrote none of the code recorded what clients sent and got back while nodes failed under load, and judged the record against [the list of promises](promise-list.md).
It found [WA1](../bugs/wa1-a-detach-on-a-cancelled-sailing.md) and [WA2](../bugs/wa2-a-dead-shard-kept-the-list-from-the-keepers.md), and no lost write, stale read or seat sold twice.

[closing-check.patch](closing-check.patch) has the recorder and the judge, which import nothing of Mayfly's. They need root, Go, `ip`, `nft`, `unshare`, `nsenter`, `mkfs.ext4` and loop devices, and take about seven minutes:

    make build && git apply journal/measurements/closing-check.patch
    closing-check/again.sh bin 0-15

## Method

**Machines.** Each is a network namespace with an ext4 disk of its own, in a file. Store calls take 10 ms at p50 and 80 at p99. Workers live 90 s, and a tenth are killed at random. Routes sleep after 3 s, and logs are kept for 30 s.

**Load.** On average 60 customers a second make the older calls on five routes, and on one that is deleted and made again. Another 40 make the new calls on five more: pools, amendments, closed, cancelled and retired sailings, lists, searches, and journeys with their changes.
Traffic is uneven over routes and time, and four routes are called only in bursts. Clients send writes twice at once, retry late, reuse keys, hang up, and race expiries.
Three consumers follow the feed, and hang up often: one from the start, one that stays away until its position is trimmed, and one that starts afresh each minute.
A run ends with a backup under load, a kill of every worker, a reading of all that is stored, and a restore.

**Faults.** The same 19 episodes run in each layout, on victims that are drawn at random.

| what fails | how |
|---|---|
| workers | kills of leaders, majorities and 30% at a time; zombies after 30 s; deposed leaders that wake alone |
| shards, gateways, mailbox servers, keepers | all killed at once; some paused for 9 s or more; a random quarter of all processes paused in turn |
| machines | one or two unplugged; three paused; cuts of a minority, and cuts that move |
| power | cut everywhere, and cut with one machine left dead. The disks lose what was not synced |
| disks | two empty; two old machines; two old ones of a bare majority |
| load | 3,000 clients that call without a pause for 6 s |

**The judge** replays each route's log in a model of the ledger, and compares each answer, page, search and line of the feed with it. Answers name their index, so linearizability needs no search.
A journey's answer also sets the least index that any later call may show on each leg's route. In the end every leg must be in its journey's state.
The model follows the manual, but its author had read the ledger's code, and took the legs' names and some orders of refusals from it.

**It can fail.** A good record was spoilt in 68 ways, one at a time, 37 of them in the new calls. The judge named the right promise each time.

## Results

Each layout ran by itself on four cores of a busy 32-core machine, once at each commit. Each run has 30 faults.

| at `cae438ad` | six machines | fifteen, in three zones | six, one node a worker |
|---|--:|--:|--:|
| tries of the older calls | 111,174 | 83,622 | 101,606 |
| tries of the new calls | 40,642 | 42,836 | 41,585 |
| journeys | 3,189 | 3,430 | 3,341 |
| lines of the feed | 89,056 | 100,846 | 96,678 |
| times that a route fell asleep | 138 | 185 | 130 |
| seconds to a write after a power cut beside a dead machine | 3.8 | 4.4 | 4.2 |
| the longest after any other fault | 2.0 | 3.2 | 2.1 |
| promises broken | none | none | none |

At `3f2eb2aa`, six machines kept every promise. Fifteen broke U2, with 5.0 s (WA2). With one node a worker, WA1 broke L3, V7, V11 and V12.

U2 counts a route's first write through any gateway. Beside the dead machine, its first through *every* gateway took up to 5.8 s. Why was not found.

The judge was changed twice. A short trial showed that it took a refused call for the entry at which a journey expires, which was its own mistake. After WA1 it demands `sailing_cancelled` of a detach that a cancellation overtakes.
After the first run, the kill of every keeper moved from the zombies' episode to the storms', so that F4 is compared.

## Were those changes as strict?

A second model tester, who wrote neither the code nor the check, read the judge as it is now. Its earlier forms were not kept.

| change | verdict |
|---|---|
| A refused call is no journey's expiry | As strict. The refusal is still compared with the journey's state at its stamp. The expiry needs an entry of its own, no earlier than its time, and a journey that never gets one fails. |
| A detach that a cancellation overtakes | Stricter. It may no longer succeed, and `sailing_cancelled` passes only for a leg that the cancellation ended. `in_journey` still passes while the home lives, as the manual allows. None of the 68 spoilt records tries this rule. |
| The kill of every keeper moved | Not quite as strict. F4 is now compared, and no limit changed. But zombies no longer wake just as every keeper is killed. So that episode was run again by itself, below. |

## On the final code

That tester ran the unchanged check once at `44c7e9f0`. The three layouts ran side by side, on five or six cores each and one real disk, while [the old bugs' scripts](old-bugs-scripts.md) had the other sixteen cores.

| at `44c7e9f0` | six machines | fifteen, in three zones | six, one node a worker |
|---|--:|--:|--:|
| tries of the older calls | 119,767 | 130,622 | 115,109 |
| tries of the new calls | 39,006 | 39,932 | 41,316 |
| journeys | 3,005 | 3,190 | 3,335 |
| lines of the feed | 95,055 | 93,917 | 99,605 |
| times that a route fell asleep | 150 | 180 | 134 |
| seconds to a write after a power cut beside a dead machine | 3.5 | 4.1 | 4.0 |
| the same, through every gateway | 3.5 | 4.1 | 4.9 |
| the longest to a write after any other fault | 1.8 | 1.9 | 1.9 |
| promises broken | none | none | none |

Zombies with the kill of every keeper broke none either, on six machines, at that commit and at `2f08e488`.

[The check as a user](closing-check-as-a-user.md) passed its scripted part at that commit too: all fourteen folders and backups of earlier releases opened whole, and a fresh clone's `make run`, the archive and a `go install` each sold a seat.

## Not tried

- Real machines, the peak's load, many routes or large ones. The overload brought no 429.
- Wrong clocks, full or damaged disks, snapshots of memory, accepted losses, upgrades, healing, drains and joins.
- Streams, library machines, the Go and TypeScript clients, TLS, limited tokens, and every outside store or service.
- A journey whose route is deleted, a feed across a restore, and searches of more than one page.
