# One rule for witnesses: marks, panels and rounds

**Problem.** Every write waited for a step's spacing, the step's own commit, a save at home and a save abroad, beside a look and a census. On 160 machines that took write p99 from 20 ms to 39.
And after a power cut that one machine did not survive, every route still waited for an operator ([L3](../bugs/l3-restart-beside-a-dead-shard.md)). The cures for the two were worked out apart, so they were first [modelled as one](../../internal/verify/model/marks).

## The rule

1. **Marks.** Every commit that changes a record stores a *mark* in its own frame: a step one higher, and a tag that is drawn with the clock. No machine hears of a mark before it is durable. A run begins with a mark of its own.
2. **Holding.** A machine takes a mark only if the question also names the one that it holds. Otherwise it returns its own. A shard that is shown a mark which it did not make is *behind*.
3. **Saving.** An answer leaves once the last mark that it can show is saved by W machines of the shard's *panel*. Its own machine is always one of them, and another is a seed or has a keeper or a gateway.
4. **Asking.** It also waits for a round that began after its call came. A round is over when some machine has answered, and each other has answered or had its time.
5. **Proof.** A disk that starts is *whole* if no machine that answers holds anything that it lacks, and at most W − 3 of the panel that it names are silent. So two machines may have gone back whole, and one that saved each mark still answers.
6. **Absence.** A machine that has not run for a second answers nothing until a round shows the same, with none silent if W is under 3. One more may be silent if all that answer have run on. Otherwise its boot ends. The panel is the one from before the absence.
7. **Changes.** The disk names a new panel in a commit. Answers then wait for the new one, and for the old one to have saved a mark that follows that commit. The debt outlives a restart. A machine that has left for good counts as having saved, and as silent in a proof.

| machines | W | may be down while it serves | may be dead after a power cut |
|---|--:|--:|--:|
| one or two seeds | 1 | all others | 0 |
| 3 to 5 | 2 | all but one other | 0 |
| 6 | 4 | 2 | 1 |
| 7 | 4 | 3 | 1 |
| 8 to 64 | 5 | 3 or more | 2 |
| more | 2 | all but one witness of the circle | 0 |

W is a majority, up to five. It is less if that would let one zone of three stop a shard.

## The waits

Only those in bold grant anything, and they are the price of serving beside a dead machine ([A19](../bugs/a19-hidden-pause.md)). None runs out in favour of a save.

| round | who is asked | time between two | a machine has | if it has been slow | is asked again after |
|---|---|---|---|---|---|
| save | four prompt machines of the panel, or all once it is late | 0.125 ms a shard, up to 25 | for ever | | 25 ms |
| look | every machine, or above twelve the circle | 4 ms, and 0.25 a machine | **250 ms**, or **1 s** until most seeds have answered | **20 ms** | 10 ms |
| glance | the three seats | the same | 20 ms, and then a look is needed | | 10 ms |
| canvass | every machine, for claims and votes | 0.25 ms a machine, after four | **50 ms**, or **250 ms** if it must be called | | 20 ms |
| census | one chief, which asks the relays | 12 to 50 ms | 400 ms, and then the next chief is asked | | 40 ms |
| | a relay, which asks its section | | 150 ms, and then the chief asks the section | | 20 ms |
| | each machine of a section | | **100 ms** | **20 ms** | 5 ms |
| after a leap or an absence | every machine | | **1 s** | | 10 ms |

[What is built of this, and what is left](witness-core.md).

## What the model showed

The rule holds in 3.8 million states of thirteen clusters: three to eight machines, with power cuts, two machines that forget, resumptions, late answers, changes of the panel and departures. Each of 23 weaker rules fails.

- **The first draft was wrong.** It let an absence be accounted for by the newest panel. A resumed shard then named a new panel, whose machines knew nothing, and served. Hence the last sentence of rule 6.
- **A debt to the old panel must be on the disk.** If a restart ends it, a disk from before the change is proved whole by machines that were never told.
- **The disk must name its panel.** The machine's list may have gone back with its folder.

It has no clocks, relays, runs or bounded tags, and at most three commits.

## Rejected

| idea | why |
|---|---|
| Tell witnesses during the commit | It condemns whole disks, or misses a lost write. |
| W = 3 on five machines, so that an absence can do without one witness | Writes would stop while four `up`s hang, or beside two dead machines and a full folder. Ending the boot and [keeping the streak](../bugs/n4-memory-goes-back.md) costs no write anything. |
| Go on without one of five, with a note of each step that made do with three saves | Two reverted snapshots from the wrong seconds lose a write. |
| W = 5 on seven machines, to bear two dead | Three of seven are a minority, and must stop nothing. |
| Above twelve machines, the circle for a panel | It was built so. A model tester found that five dead launchers of 40 then stopped a shard ([YF1](../bugs/yf1-a-minority-stopped-a-shard.md)). |
| A panel of only seeds, keepers and gateways | The sixth machine, which heals the others, is none of those. A minority of the machines could also be half of such a panel. |

**The price.** With half of six or more machines down, writes wait. And a disk that is proved whole no longer waits for a silent seed, which matters only if three machines or more have gone back. [Neither can be avoided](two-prices.md).

An excuse for a pause that most seeds share lost, because it reopens part of [N4](../bugs/n4-memory-goes-back.md). Commit `7ff74d01` has it as a patch.
