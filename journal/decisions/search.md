# A search that finds subtle bugs

## The problem

A review planted 16 safety bugs, and the tests missed 11. Ten of them together survived 13,000 seeds. Stories now
catch them, but a story only catches the bug that its author thought of. A million clean seeds mean something
only if the seeds would find a bug that nobody has thought of, and the guards are our sample of such bugs.

`make detection` removes each guard in turn, and counts the seeds that it takes to notice with no story.
The goal was nine in ten within 10,000 seeds.

| | guards that the simulator runs | found within 10,000 seeds |
|---|--:|--:|
| before, at `d9ef232` | 43 | 25 (58%) |
| at `7b1d6d5`, those same guards | 43 | 40 (93%) |
| the same, with the guards added meanwhile | 55 | 50 (91%) |
| now, at `7a85ad6`, after [a second planting](#a-second-planting) | 70 | **55 (79%): missed** |

So the goal held for the guards that we tuned on, and not for bugs chosen because they got through. Two of the 70 are in code that the simulator does not run, and 18 more guards, in the
shard and its engine, are not tried at all. Unit tests or stories catch all that the seeds miss, and `make guards` demands that.

## What we built

**A nemesis that follows the protocol** ([nemesis.go](../../internal/verify/sim/nemesis.go)), in half of the seeds. The deep bugs
are races: something is on its way, the world changes, and then it arrives. So a round holds something up at one step of
a node, does harm at a later one, and lets go at a third. Each seed draws its own few steps, hindrances and harms.
Links are blocked by worker, kind of traffic and peer, and zombies are kept from finding out.

**A gateway that is behind with the news** calls deposed leaders. A real courier soon knows better, so it seldom did.

**Three checks on the steps of the safety argument.** *Kept promise*: a trusted record holds every chosen entry that it
stored, or that was chosen before it rejoined. *Final election*: a term that has been won cannot be won again.
*Confirmed leader*: no read is answered by a leader that was deposed before the read began. With these three turned off
the same seeds found 45 guards, not 50 (three of the five had only 8,500 seeds).
The difference is the confirmation of votes, which takes a second election in
the same term to do visible harm.

**The catalog**, in a tenth of the seeds. Its client is blocking code, so it runs on a goroutine in lockstep with the
seed ([task.go](../../internal/verify/sim/lockstep.go)). Rewriting it as callbacks would have been a large change to code that had just
been reviewed, and a copy of its logic in the simulator would have tested the copy. Other seeds change the workers'
program, or destroy a majority of a route's records and then demand only safety.

## What we tried

All tuning was on seeds 1 to 19,200. The figures are finds of "votes are confirmed", the guard that taught us most.

| nemesis | finds |
|---|--:|
| any strike, at steps drawn from a list | 1 in 4,000 |
| hindrances and harms drawn apart; hold what the step has just sent | 0 in 4,000 |
| rounds of hold, harm and release, at the n-th kind of step | 1 in 4,000 |
| the first step is chosen beforehand, and the route is stirred until it comes | 21 in 3,663 |

We guessed that the shape of the round was what mattered. Counting showed that only 2% of the moves fell on a campaign,
since appends and sends always come first. The last row also made restarts instant and let moves follow a turn.

The first version of *kept promise* raised a false alarm: it took a bid that landed twice for a new claim.

The price is time. A seed took about 14 ms of CPU and now takes 60 to 80, on a busy 32-core VM, though the act of lasting faults
came in meanwhile too. So by CPU the gain is smaller than by seeds.

## What it found

One real bug, of liveness: two zombies of a node made the leader's mail double with each round trip ([bugs.md](bugs.md)).
50,000 fresh seeds at `7b1d6d5` broke no check of safety. Two of them missed the 5 s while faults stayed
(9100012674 and 9100015022); both causes are [fixed](soak.md).

## What it still misses

A load that spans a restart, and the two guards on a witness's epoch. Each needs five or six things in order, such as
three losses in turn between the reads of one slow rejoin.

The two guards on store calls that nodes share came after the tuning, and the seeds miss both. The nemesis plays on one
route, whose workers share nothing. Giving it two routes on one crew is the next thing to try.

Most of the newer misses need an act that seeds seldom or never perform: a waiver, a group number used twice, a second keeper that provisions late. Those acts come next.

## A check that went blind

Requests gained a tag of their group (`4e969cc`), and the gateway that is behind with the news made its own without one. Workers dropped them, so *confirmed leader* could no longer fail.
Every test passed, as did `make guards`, whose stories do not use that gateway, and millions of seeds. Only this measurement showed it: a guard that had taken 70 seeds was missed in 10,000.
`TestTheStragglerIsHeard` now demands that a deposed leader replies (`2c94465`). Run `make detection` after a change to the mail, and count what comes back, not what is sent.

## A second planting

Someone who had written none of the code then planted 41 more bugs, one at a time. The package tests, the stories, the first 2,000 seeds or the
few real-process tests that bear on each caught 30. These eleven got through, and each now has a guard:

- A waiver that comes late, and one that never lapses. No seed gives a waiver.
- A new leader that stamps the log's lowest version, in the middle of an upgrade.
- A keeper that trusts its old list of pending groups, and one that starts a group at term 0.
- A record that is damaged twice under one boot, and keeps its epoch.
- A table that is counted on after its delete has failed.
- A stamp that is written with no second look, and a multi-read that does not check the stamp.
- A damaged shard that does not ask again once it has stopped serving.
- A checkpoint that lets a commit in before it turns to a new log file.

Three more got guards because only seeds 536 and 1,685 and a real cluster had found them.

The nemesis had taken half of the fixed seeds from the storms, so `make test` now runs twice as many. About one seed in ten ruins its routes on
purpose. It checks only safety until an operator has rescued them, and then that they serve and keep their answers.

## A third planting

Of 16 more bugs, chosen after reading the tests, the whole suite missed eight, and only the seeds found four others. Each now has a guard.

Counting what the checks really compared showed why. In 5,000 seeds, 6,950 reads reached a deposed leader on a worker of its own, and 66 one on
a shared worker, none of them from the gateway that checks for stale reads. The nemesis had only one route, so it never met the batcher. Half
of its seeds now have two routes on one crew, and it has short retentions and every form of key. The counts have stayed
([comparisons.go](../../internal/verify/sim/comparisons.go)): a check that compares nothing fails `make test`.

## Seeds to detection

"Now" is `make detection DETECTION="-first 7100000001"` at `7a85ad6`, on seeds that were never used before. We ran the same
programs on 50 machines, 200 seeds each, and each stopped at its first find; so the first find is what that command
gives, and the count of finds is larger. `d9ef232` is from seed 7000000001, and `7b1d6d5` from 9000000001. A seed means the same run only at the same commit.

| guard | first find at `d9ef232` | at `7b1d6d5` | now | finds | check that objected first |
|---|--:|--:|--:|--:|---|
| the fence | 5 | 2 | 1 | 247 in 452 | one leader a term |
| a restart fences every claim | 37 | 7 | 9 | 150 in 500 | whole record |
| two bids never win one incarnation | 5 | 2 | 1 | 224 in 463 | survival |
| claim before read | 193 | 7 | 1 | 99 in 676 | kept promise |
| checksums | 38 | 11 | 59 | 57 in 2,017 | whole record |
| a read joins only a request that has not been sent | new | new | 63 | 45 in 4,177 | linearizability |
| a load does not span a restart | missed | missed | **missed** | 0 in 10,000 |  |
| each part of a call has its own verdict | new | missed | **missed** | 0 in 10,000 |  |
| a read shares only a call that is not yet sent | new | missed | **missed** | 0 in 10,000 |  |
| a new shard needs most of the seeds | new | new | **missed** | 0 in 10,000 |  |
| a promoted standby is the one that was waited for | new | new | **missed** | 0 in 10,000 |  |
| a request is for the group and not its number | new | new | **missed** | 0 in 10,000 |  |
| a vote is held until it is stored | 52 | 4 | 1 | 232 in 450 | one vote a term |
| an acknowledgment is held until it is stored | 2 | 1 | 1 | 408 in 432 | survival |
| a leader's own copy counts only once it is stored | 3 | 1 | 2 | 295 in 446 | survival |
| a new worker remembers its vote | 276 | 25 | 1 | 71 in 1,218 | one vote a term |
| a value carries all that is unconfirmed | 1 | 2 | 1 | 362 in 450 | survival |
| the read proof, against a majority of heartbeats | 19 | 275 | 78 | 54 in 2,508 | confirmed leader |
| a suspect record proves no read | missed | 1,957 | 2,015 | 3 in 9,555 | confirmed leader |
| a rolled-back record proves no read | missed | 6,495 | 5,863 | 1 in 9,870 | confirmed leader |
| stored terms prove only earlier reads | missed | 70 | 106 | 30 in 6,455 | confirmed leader |
| an entry proves only earlier reads | missed | 75 | 80 | 52 in 2,382 | confirmed leader |
| a leader counts once towards a read | 1,333 | 106 | 8 | 33 in 7,038 | confirmed leader |
| a new leader applies before it reads | 2 | 2 | 5 | 120 in 860 | linearizability |
| a relayed reply names its own courier | new | new | 633 | 12 in 8,807 | right answer |
| a write is answered only once it is committed | new | 1 | 1 | 440 in 440 | survival |
| a read shows only what is committed | new | 4 | 1 | 336 in 452 | right answer |
| a snapshot holds only what is committed | new | 2 | 2 | 223 in 432 | equal logs |
| a deposed leader drops its state | new | 4 | 1 | 202 in 467 | equal logs |
| an heir applies only what is committed | new | new | 7,664 | 2 in 9,697 | equal logs |
| a replay must match the digest | new | 579 | 310 | 8 in 9,614 | equal state |
| a group is led only by its own machine | new | 5 | 6 | 67 in 749 | right answer |
| a snapshot remembers its version | new | 62 | 800 | 18 in 8,528 | equal state |
| a new leader goes on at the log's highest version | new | new | **missed** | 0 in 10,000 |  |
| a waiver is for one log | new | new | **missed** | 0 in 10,000 |  |
| a waiver lapses | new | new | **missed** | 0 in 10,000 |  |
| refusals are remembered | 1 | 2 | 1 | 362 in 434 | at most once |
| request IDs outlive a snapshot | 1 | 1 | 2 | 231 in 440 | at most once |
| receipts outlive the history | new | new | 2 | 94 in 567 | at most once |
| kept commands outlive the history | new | new | 2 | 96 in 606 | right answer |
| logged time is the majority's | 21 | 82 | 65 | 48 in 3,599 | logged time |
| a paused worker's deletes are fenced | 31 | 22 | 26 | 78 in 1,187 | whole record |
| tables are kept until a newer root is stored | 1 | 3 | 3 | 97 in 659 | whole record |
| the log is trimmed only behind a stored root | 1 | 2 | 2 | 145 in 479 | whole record |
| a deleted table is not copied again | missed | 7,781 | 1,747 | 3 in 9,842 | whole record |
| a table whose delete failed is not counted on | new | new | 703 | 4 in 9,571 | whole record |
| a restarted record is suspect | 37 | 4 | 10 | 203 in 454 | kept promise |
| witnesses are trusted, or all | 71 | 6 | 1 | 125 in 523 | final election |
| a rolled-back record is no witness | 348 | 7 | 43 | 84 in 862 | survival |
| a rejoin raises the term | 2,850 | 4 | 1 | 303 in 450 | final election |
| a rejoin waits for that term | missed | 168 | 54 | 33 in 6,500 | kept promise |
| a rejoin reads the logs after that | missed | 92 | 621 | 12 in 8,623 | kept promise |
| a rejoin copies the best log | 45 | 2 | 1 | 353 in 451 | kept promise |
| the best log is the latest, not the longest | missed | 29 | 44 | 28 in 6,854 | survival |
| the loaded log is judged again | missed | 178 | 317 | 27 in 7,400 | kept promise |
| a damaged majority stays down | missed | 112 | 48 | 47 in 3,858 | kept promise |
| an empty majority stays down | new | 8 | 19 | 64 in 1,735 | final election |
| storing a term does not make an empty record whole | new | 334 | 1,687 | 3 in 9,760 | kept promise |
| only the disks that were inspected are provisioned | new | 8,183 | **missed** | 0 in 10,000 |  |
| only a group that is still pending is provisioned | new | new | **missed** | 0 in 10,000 |  |
| a new group starts at the catalog's term | new | new | **missed** | 0 in 10,000 |  |
| each loss starts a new epoch | new | new | **missed** | 0 in 10,000 |  |
| damage changes the epoch of a witness | missed | missed | **missed** | 0 in 10,000 |  |
| suspects witness only in unchanged epochs | missed | missed | **missed** | 0 in 10,000 |  |
| votes are confirmed | missed | 9 | 195 | 26 in 7,372 | final election |
| votes are confirmed, whatever led to the term | missed | 9 | 195 | 26 in 7,360 | final election |
| votes are confirmed only once a majority is in | missed | 2,150 | 4,128 | 9 in 9,469 | final election |
| a rolled-back record confirms no vote | missed | 2,074 | 1,200 | 15 in 8,615 | final election |
| a failed read confirms no vote | missed | 510 | 1,401 | 6 in 9,154 | final election |
| the winner's own vote is among them | 102 | 4 | 9 | 75 in 717 | one leader a term |
