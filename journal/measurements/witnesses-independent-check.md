# An independent check of the witnesses' rule

A model tester read [the core](../decisions/witness-core.md), the shard's gate and loop, and both stores' marks, and then attacked real processes. Each machine was a network namespace with its own landmark, all on three cores of a crowded host.
Clients recorded every decided hold. A run fails if a seat or an index is given twice, or a hold is missing from a route that serves. It found [ZI1 to ZI3](../bugs/zi1-a-late-machines-tag-was-ignored.md) by reading or by following a message's advice, and [ZI4](../bugs/zi4-a-power-cut-during-healing.md).

No run lost a write. A power cut is `SIGKILL`, so no unsynced byte was dropped.

| what was tried, under load | runs | outcome |
|---|--:|---|
| Two to five of 5 to 8 machines go back at a power cut: the store, the data folder, or that and the landmark. Up to two more stay dead. Some are amid a join, a drain, healing or crashes | 12 | Each route stops, or serves with every hold |
| The same, with a PostgreSQL server that has three shards | 8 | They stop |
| The same after an upgrade from 0.3.0, to snapshots from before it or after | 6, and 3 on PostgreSQL | As above |
| Three shards go back by 2 to 9 s with their memory, some with their `up`, and some cut off afterwards. The images were of processes, and several did not fit or crashed | 8 | They stop |
| Four of six go back, and then the real disks return. Two runs follow a restore | 4 | Every hold is back in 3 to 4 s |
| Nothing goes back: power cuts, crashes, pauses, hung `up`s, partitions, no UDP, and PostgreSQL crashed or paused | 3 | No disk is found behind |
| One zone of three is killed, cut off, paused or has its `up`s hang, or a minority is killed, on 6, 7, 8 and 14 machines, and on 6 with PostgreSQL | 25 faults | Writes go on, twice only after 6 s |
| A power cut of six, with one dead | 6 | 4.4 to 5.3 s |
| A power cut of eight, with two dead | 6 | 4.5 to 5.2 s |
| A power cut with one dead, in a drain, or just after a join, a restore or the upgrade | 7 | 4.3 to 5.4 s |

An independent checker of the promises also passed, on nine machines with healing, sleep and streams: four minutes, 12 faults.

When several clusters shared the cores, such cuts took up to 16 s. No run resumed PostgreSQL's memory, hid a pause from the clocks, or reverted a cluster of over nine machines.

## The proofs

- [The two prices](../decisions/two-prices.md) hold. The second is wider than its proof needs, though. A rule that took a machine which is many counts behind for a silent one would lose only to snapshots from the first seconds of the others' absence. It would wait where one machine had long been off and another is dead.
- [K105](../bugs/k105-init-without-the-volumes.md) and [SM7](../bugs/sm7-an-old-offset-got-other-bytes.md) hold.
- In [K106](../bugs/k106-old-seeds-sold-during-a-restore.md), the last case is a choice, and no proof. A restore on a single machine could ask the backup's machines, and need `--trial` while they sell, as one on several does. It does now.

## The rewritten tests

They keep their faults and limits, but for two. `rollback.TestShardsShareACensus` allowed three censuses where it had allowed two, and `TestAMachineWithASlowLinkSoonHoldsUpNoCensus` no longer pinned its three slow answers. Both are as strict as before again.

[U40's](../bugs/u40-only-frozen-machines-are-heard.md) change to the simulator is right: a real question of the time shares the calls' connection, so a stutter delays it and loses nothing.
`node.TestWhatTheShardsClocksDoToTheTime` is stricter about wrong stamps, and asks less of serving: three cases that had to go on must now wait.
