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
| now, at `7b1d6d5`, those same guards | 43 | 40 (93%) |
| now, with the guards added since | 55 | **50 (91%)** |

Two more guards of safety are in Pebble, which the simulator does not run. Counting those as missed makes it 50 of 57,
or 88%. Four of the 50 were found only once, so another 10,000 seeds may well find one or two fewer, and miss the goal. Unit tests or stories catch all the rest, and `make guards` demands that.

## What we built

**A nemesis that follows the protocol** ([nemesis.go](../internal/sim/nemesis.go)), in half of the seeds. The deep bugs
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
seed ([task.go](../internal/sim/task.go)). Rewriting it as callbacks would have been a large change to code that had just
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

Three more got guards because only seeds 536 and 1,685 and a real cluster had found them. The table below is from before these fourteen.

The nemesis had taken half of the fixed seeds from the storms, so `make test` now runs twice as many. About one seed in ten ruins its routes on
purpose, and then checks only safety.

## Seeds to detection

"Now" is `make detection DETECTION="-first 9000000001"` at `7b1d6d5`, on seeds that were never used before. We ran the same
programs on 20 machines, 500 seeds each, and each stopped at its second find; so the first find is what that command
gives, and the count of finds is larger. "Before" is from seed 7000000001. A seed means the same run only at the same commit.

| guard | first find, before | first find, now | finds | check that objected first |
|---|--:|--:|--:|---|
| the fence | 5 | 2 | 116 in 197 | survival |
| a restart fences every claim | 37 | 7 | 74 in 231 | whole record |
| two bids never win one incarnation | 5 | 2 | 105 in 211 | whole record |
| claim before read | 193 | 7 | 62 in 330 | kept promise |
| checksums | 38 | 11 | 44 in 841 | whole record |
| a load does not span a restart | missed | **missed** | 0 in 10,000 | |
| each part of a call has its own verdict | new | **missed** | 0 in 10,000 | |
| a read shares only a call that is not yet sent | new | **missed** | 0 in 10,000 | |
| a vote is held until it is stored | 52 | 4 | 97 in 212 | final election |
| an acknowledgment is held until it is stored | 2 | 1 | 168 in 185 | survival |
| a leader's own copy counts only once it is stored | 3 | 1 | 130 in 186 | survival |
| a new worker remembers its vote | 276 | 25 | 49 in 989 | one vote a term |
| a value carries all that is unconfirmed | 1 | 2 | 151 in 187 | whole record |
| the read proof, against a majority of heartbeats | 19 | 275 | 41 in 2,355 | confirmed leader |
| a suspect record proves no read | missed | 1,957 | 1 in 10,000 | confirmed leader |
| a rolled-back record proves no read | missed | 6,495 | 1 in 10,000 | confirmed leader |
| stored terms prove only earlier reads | missed | 70 | 31 in 6,533 | confirmed leader |
| an entry proves only earlier reads | missed | 75 | 39 in 2,878 | confirmed leader |
| a leader counts once towards a read | 1,333 | 106 | 34 in 6,686 | confirmed leader |
| a new leader applies before it reads | 2 | 2 | 79 in 452 | linearizability |
| a write is answered only once it is committed | new | 1 | 177 in 177 | survival |
| a read shows only what is committed | new | 4 | 147 in 196 | right answer |
| a snapshot holds only what is committed | new | 2 | 100 in 179 | equal logs |
| a deposed leader drops its state | new | 4 | 101 in 211 | equal logs |
| a replay must match the digest | new | 579 | 11 in 9,466 | equal state |
| a group is led only by its own machine | new | 5 | 43 in 420 | right answer |
| a snapshot remembers its version | new | 62 | 12 in 9,798 | equal state |
| refusals are remembered | 1 | 2 | 162 in 188 | at most once |
| request IDs outlive a snapshot | 1 | 1 | 111 in 185 | at most once |
| logged time is the majority's | 21 | 82 | 40 in 3,363 | logged time |
| a paused worker's deletes are fenced | 31 | 22 | 51 in 704 | whole record |
| tables are kept until a newer root is stored | 1 | 3 | 64 in 314 | whole record |
| the log is trimmed only behind a stored root | 1 | 2 | 77 in 234 | whole record |
| a deleted table is not copied again | missed | 7,781 | 1 in 10,000 | whole record |
| a restarted record is suspect | 37 | 4 | 86 in 194 | kept promise |
| witnesses are trusted, or all | 71 | 6 | 68 in 263 | kept promise |
| a rolled-back record is no witness | 348 | 7 | 52 in 455 | final election |
| a rejoin raises the term | 2,850 | 4 | 126 in 185 | final election |
| a rejoin waits for that term | missed | 168 | 34 in 5,925 | kept promise |
| a rejoin reads the logs after that | missed | 92 | 25 in 7,390 | kept promise |
| a rejoin copies the best log | 45 | 2 | 142 in 184 | kept promise |
| the best log is the latest, not the longest | missed | 29 | 28 in 7,118 | survival |
| the loaded log is judged again | missed | 178 | 28 in 7,801 | kept promise |
| a damaged majority stays down | missed | 112 | 41 in 3,611 | final election |
| an empty majority stays down | new | 8 | 43 in 940 | kept promise |
| storing a term does not make an empty record whole | new | 334 | 7 in 9,552 | kept promise |
| only the disks that were inspected are provisioned | new | 8,183 | 1 in 10,000 | survival |
| damage changes the epoch of a witness | missed | **missed** | 0 in 10,000 | |
| suspects witness only in unchanged epochs | missed | **missed** | 0 in 10,000 | |
| votes are confirmed | missed | 9 | 27 in 7,155 | final election |
| votes are confirmed, whatever led to the term | missed | 9 | 27 in 7,168 | final election |
| votes are confirmed only once a majority is in | missed | 2,150 | 7 in 9,909 | final election |
| a rolled-back record confirms no vote | missed | 2,074 | 11 in 9,343 | final election |
| a failed read confirms no vote | missed | 510 | 7 in 9,599 | final election |
| the winner's own vote is among them | 102 | 4 | 52 in 522 | one leader a term |
