# L1. One keeper with dead links stopped its routes for good, beside two healthy keepers

**Showed.** With a firewall between one keeper and the launchers, or one shard, four routes of nine had no answer in 30 s. It was also found as C1 and
P3.

**Found by** the first search of `52f117e`.

**Cause.** A keeper kept its buckets as long as the others heard it. It stood back only if most launchers *and* most shards were out of its reach. The
simulator never gave a keeper a fault that stays.

**Fix.** A keeper's `Alive` lists the shards and launchers that it needs and does not reach. The others try them, and one that reaches any
[covers](../../internal/keeper/cover.go) for it: it shares the buckets as if that keeper had died. The first keeps its own too. A platform that cannot
list its workers, like Lambda, is judged by its launches. A quarter of the seeds with lasting faults now have three keepers and strike one, and a
tenth strike a gateway. `deploy/cluster.toml` has three keepers, and mailboxes on three machines.

**Cost.** `Alive` has new members, which an older keeper ignores, which was [L23](l23-an-old-keeper-covers-for-nobody.md). While a keeper is covered for, some of its launches
are made twice.

**Test.** `sim.TestAKeeperWithDeadLinksHoldsUpNoRoute`, `keeper.TestAKeeperThatReachesNoLauncherLeavesItsCrewsToTheOthers`,
`keeper.TestAKeeperThatCannotInvokeTheFunctionLeavesItsCrewsToTheOthers`. Lambda itself was not tried.
