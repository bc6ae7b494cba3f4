# The limits that the documents admitted

Each was tried on one machine. "Cold" means that all of Mayfly was killed with the primary.

| limit | what was tried | outcome |
|---|---|---|
| the moment after a standby is made synchronous | real PostgreSQL, its checkpointer stopped, cold | 63 holds lost. Fixed: [M1](../bugs/m1-commits-that-did-not-wait-yet.md) |
| two standbys of one name | one took the other's place, and the first was promoted, cold | 24 and 26 lost. Fixed: [M2](../bugs/m2-two-standbys-of-one-name.md) |
| copies below PostgreSQL | an unseen copy that lacked 0.15 s was started as a primary, without a promotion | Cold, 101 and 119 lost; otherwise none, in one run. That is [N3](../bugs/n3-the-last-second.md), and **open**: nothing in the server shows such a copy |
| a route that is created as a backup begins | a creation between the dumps of three shards and of two | It came back stopped. Fixed: [M3](../bugs/m3-created-as-a-backup-began.md) |
| a frozen machine stamps late | simulator, a request before and after the freeze, from either machine | 30 s late in one case of the four. Fixed: [M4](../bugs/m4-a-frozen-machine-stamped-late.md) |
| two workers with no mailbox server in common | simulator, beside dead shards | A route of three stopped. Fixed: [M5](../bugs/m5-no-mailbox-server-in-common.md). It can still be late: [K13](../bugs/k13-no-common-server-is-found-late.md) |
| a process that is deaf on a lane | simulator: a leader, a keeper, a gateway | The gateway's calls hung. Fixed, if another gateway or keeper has those links, or the keeper has lost them too: [M7](../bugs/m7-deaf-on-a-lane.md) |
| the time to copy a record | simulator, as if a gigabyte were missing | A write waited 32 s. **Open:** [M8](../bugs/m8-the-time-to-copy-a-record.md) |
| a tie of clocks; no keeper | | See [U7](../bugs/u7-tie-of-clocks.md) and [L10](../bugs/l10-no-keeper.md) |
| a diverged group's log | simulator, for 3 h 44 min, where it ran out of events | It grows by 420 entries and 28 KB an hour. After two hours the right program served in 0.4 s. No promise broke |
| a follower that never catches up | simulator, five minutes of 40 KB/s, with links of 5, 20 and 60 KB/s | It held at most 5 MB to its leader's 16, and the same as its leader once its link was mended. Longer was not tried |
| gaps of 6.6 and 5.2 s after a zone or a partition | simulator, 20 routes, 20 s without a zone or some 40% of the machines, 30 seeds each | The longest waits after the healing were 0.5 and 2.8 s. That has no overload, which the first run had, so [O1](../bugs/o1-collapse.md) is still only its likely cause |
| 35 elections with no known cause | twelve storms on real processes, 200 routes, 50 nodes a worker | At most one election a route, and no gap over 0.9 s. `bench` does not say which had a live leader, so the cause is still unknown |

## Seven suspicions from earlier soaks

| suspicion | what was tried | longest wait |
|---|---|---|
| a pre-vote that comes early is dropped | 500 leaders killed | 117 ms |
| launch after launch goes to a host without mail | that host alone had a clean score, beside two dead shards; 100 seeds | 3.5 s |
| one failed page begins a record's load again | pages of one item, 200 KB/s, a tenth of the calls failing, every worker killed; 60 seeds | 0.7 s after the failures |
| other reads hide one that waits for a tick | a leader that cannot commit, and a hold that has expired; 60 seeds | 1.4 s |
| successors wait for each other | one or two, with orders from a slow store, and a predecessor that is dead or paused; 45 runs | 2.2 s |
| a worker that is heard again is moved too soon | the keeper's own tests' world, after 10 s of silence | it was not taken for cut off |
| a leader that cannot replay resigns too soon | one right program among five | over a minute. Fixed: [M6](../bugs/m6-the-right-program-never-led.md) |

## What the simulator still excuses

Faults now stay on keepers and gateways, bad mail excuses no rejoin, and `sim.TestSeedsWithZones` has zones. Its cuts are still drawn by machine, so the loss of a whole zone is left to
`sim.TestARouteOutlastsItsZone`. Two exemptions that hid a bug remain: a sick shard excuses a route that has no trusted majority ([L3](../bugs/l3-restart-beside-a-dead-shard.md)),
and clocks are set right before the faults that stay ([U7](../bugs/u7-tie-of-clocks.md)). Each of those bugs has a test of its own.
