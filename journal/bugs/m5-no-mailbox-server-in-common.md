# M5. Two workers with no mailbox server in common stopped a route

**Showed.** In the simulator, in 50 seeds of 50: a route of three nodes had a dead shard, and the other two workers could not reach each other. No write was answered in 30 s. Routes of five
with two dead shards went on within 1.5 s, under the third worker.

**Found by** the first search of `52f117e`, in [what the documents admitted](../decisions/admitted-limits.md).

**Cause.** Each worker reached the keeper and its own shard, so nobody saw a reason to move either.

**Fix.** The keeper [moves](../../internal/keeper/relocate.go) a worker whose node has been a candidate for longer than an election takes, if silent shards have left its group a bare majority and none of that gives another reason.
The wait grows with the store's latency and with congestion, and moves that do not help back off like any other.
Where the links drop packets in silence, the move can still come too late: [K13](k13-no-common-server-is-found-late.md).

**Cost.** A move or two in vain, if such a group elects nobody for another reason.

**Test.** `sim.TestTwoWorkersWithNoMailboxServerInCommon`.
