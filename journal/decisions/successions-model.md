# A model of successions

**Problem.** A route that goes on as a new group rests on an argument with several steps, in which disks change and keepers pause. Accepting a loss in
place had such an argument too, and real disks that returned one at a time were still [overwritten](predecessors.md). The model of rejoining leaves accepted losses out.

| option | why, or why not |
|---|---|
| Add successions to the model of rejoining. | Reasoned only. That model can be searched whole with one fault, and the overwriting takes four changes of disk. |
| Rely on the simulator. | It runs the real code, but only samples. |
| **A second model, in which a commit is one step.** | Chosen. It can be searched whole. The two models share [the search](../../internal/verify/model/search/search.go). |

[The model](../../internal/verify/model/succession/model.go) gives each shard two disks, lets anyone staff and call any group that was ever live, and lets keepers die or pause
between any two steps. It follows the code where that is weaker than our first sketch. A rejoin asks the registry early, and reads its log later. The successor
has its ID from the moment that its predecessor ends. An unfinished succession can be given another source.

    go test ./internal/verify/model/succession             # a few seconds
    go test ./internal/verify/model/succession -deep -v    # 4.3 CPU-minutes, and over 1 GB

| nodes | IDs | keepers | changes of disk | writes | states, none with a violation |
|---|---|---|---|---|---|
| 3 | 2 | 1 | 6 | 2 | 4,866,199 |
| 3 | 2 | 2 | 3 | 2 | 5,327,661 |
| 3 | 3 | 1 | 3 | 2 | 10,604,072 |
| 3 | 3 | 2 | 2 | 1 | 26,338,311 |
| 5 | 2 | 1 | 5 | 1 | 7,036,367 |

No rule can go. Each of these searches finds nothing with its rule.

| without | what the search finds |
|---|---|
| a new ID | Two real disks return in turn, and each is refilled from the emptied group. The write is on no disk. |
| closing | The old group saves a write after its successor is live. |
| the registry | Each closed disk is replaced, and its record rejoins from the others. The old group saves a write. |
| ending before closing | The same, since the registry still said yes. |
| choosing after closing | The successor lacks a write that was saved between the two. |
| storing the choice | A disk returns between two keepers' copies, and the successor has two logs. |
| the rule for late writers | A paused keeper's copy overwrites the successor's first write. |

**What it leaves out.** It trusts the catalog, and that a disk which is behind is known to be. It has no snapshots, memos, reads, restores, drops or moves. States are
remembered by a 64-bit hash, so a collision could hide some.
