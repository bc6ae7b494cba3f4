# One deadline for each crew: tried, and not taken

## The idea

The keeper diagnoses each broken link by itself: `cover` for its own links to shards and launchers, `hearing` for its mail, `isolated` for a partition, and `checkVotes` for two workers that do not hear each other.
It could act on the outcome instead. A crew would have one time, since which some group has not served. A new claim or a completed rejoin starts it again, congestion stretches it, and repeats double it.

| stalled for | action |
|---|---|
| 0.3 s | Call the roll, and probe the crew's shards and launchers. |
| 0.9 s | Move the workers that miss a shard which answers. |
| 2.2 s | Replace one worker that is still a candidate. The other keepers staff the crew too. |

The hope was 300 fewer lines, and an end to [L72](../bugs/l72-moves-wait-in-turn.md) and [A131](../bugs/a131-a-rejoin-beside-an-unheard-worker.md). It was to be taken only if every scenario kept its limits, and a soak was no worse.

## What came

[A patch](../measurements/one-deadline.patch) has it. It was built in two steps: the first put the table in place of `checkVotes`, and the second in place of `cover`'s diagnosis and `isolated` too.
`hearing` stayed, since "stand back if the next keeper hears workers that this one does not" is the same mechanism. So did the back-off of moves.

| | before | first commit | both |
|---|--:|--:|--:|
| lines of `internal/keeper` saved | | | 170 |
| tests of `internal/keeper` that fail | 0 | 3 | 9 |
| A131's story, late of 100 | 96 | 93 | |
| L72's story, late of 300 | 12 | 21 | |

## Why not

Some of those failures are matters of tuning. These are not:

- **A stall comes too late.** A keeper that cannot launch must be covered while its crews still serve. With the deadline, 60 workers ran out of time first, and so every route of that keeper stopped once.
- **A stall does not say whose fault it is.** Beside a dead shard, crews stalled under every keeper. Each covered for the others, and all three held every bucket.
- **The small side of a partition stalls too.** Without `isolated`, its keeper made 736 launches where none is allowed.
- **The two bugs are not waits for a verdict.** In a late seed of A131, 2.8 s passed between the last worker's claim and the answer, all in the rejoin and the election. In L72 each move is a new claim, which starts the deadline again.

A smaller trial held a dead link against all of a crew's workers on that host, so that they move together. With a shard's restart at any moment, the longest wait fell from 8.2 to 6.4 s, but 150 of 500 seeds were late instead of 87. It was dropped.
