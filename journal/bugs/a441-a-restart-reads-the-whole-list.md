# A441. With very many routes, a restart waits for the whole list

**Fixed in part.**

**Showed.** With [100,000 routes](../decisions/many-routes.md), a kill of everything under load stopped the busy ones for 7.9 and 10.6 s. That was first listed under [A402](a402-a-restart-reads-whole-logs.md), but it needs neither load nor long logs.

We stopped and started `up` with `--idle-after 10s`, five shards, eight gateways and no load, and timed a write. The data was in memory, and the four cores were shared with a run of all the tests, so the times are rough.

| routes | the catalog showed a leader after, s | the write was answered after, s |
|--:|---|---|
| 1,000 | 1.7, 1.6 | 1.9, 1.7 |
| 100,000, in turn with those | 5.6, 5.1 | 10.0, 8.3 |
| 100,000, two earlier restarts | not looked at | 11.7, 16.1 |

Those routes were new, and not all can have had their first wake.

**Cause.** Each shard must open 100,000 records before the catalog can start.

In the second half, records wait to be told that their routes are live. A keeper [answers that](../../internal/keeper/disks/registry.go) from its own list, once the catalog has confirmed all of it.
So a new keeper reads every entry before it answers for any, and each gateway reads them too. The shards' copies may not stand in, since they could be old.

**A wrong guess** was that the sleepers, which are all woken to catch up, crowd out the busy routes. In the simulator, ten busy routes were back after 1.0 to 1.1 s, with 190 sleepers or none. That is far fewer sleepers, though.

**Fix.** The copies say at which revision each entry is, so a keeper asks the catalog about only those that wait. It and the gateways also take in the copies sooner.
On ten quiet cores, 2,000 routes then wrote after [4.1 to 5.1 s, for 5.5 to 5.8](../decisions/failures-at-the-peak.md#that-with-100000-routes). The wait for the shards and their copies still grows with the list.

**Tests.** `disks.TestANewKeeperAsksTheCatalogOnlyAboutTheRoutesThatWait`. `disks.TestANewKeeperLetsARouteRejoinBeforeItHasReadAllTheOthers`, whose keeper has no copies, is expected to fail.
It counts the bytes that are read before the first answer, and not the time: 41 kB with 1,200 routes, and 428 kB with 12,000.
