# TT1. One slow link slowed every shard of a large cluster

**Found by** a model tester, on real processes. Of 13 machines, an idle one with a gateway got a round trip of 100 ms. A hold then took 0.3 s, and a recovery up to 7.9 s.

**Cause.** It took every [census](../decisions/census.md), and shards passed over only a silent taker. As any other machine of a census, it would still have held each up for 100 ms.

**Fix.** Shards prefer a chief that has not been slow for 1.5 s on end. After three slow answers in a row, a machine has only 20 ms, until it is prompt again. A hold then took 0.04 s, and that recovery 2.7 s.

**Cost.** If such a machine is the only one that knows better, it is heard only at its next turn, which is [N4](n4-memory-goes-back.md).

**The same mistake** was found later in relays, which were replaced only for silence. One whose answers have taken 40 ms for 1.5 s on end is now replaced too.

**Tests.** `rollback.TestARelayWithASlowLinkIsReplaced`, `progress.TestAChiefWithASlowLinkTakesNoCensus` and `TestAMachineWithASlowLinkSoonHoldsUpNoCensus`.
