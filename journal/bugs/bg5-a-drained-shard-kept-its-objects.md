# BG5. A drained machine's objects kept erased details for good

**Found by** a model tester, who drained one of six machines on a bucket, and deleted every route.

**Showed.** The details were still under `store-5/` after 200 s.

**Cause.** Only a shard's own process collects its objects, and a machine that has left runs none.

**Fix.** The seed that gleans also erases each shard in a bucket that is gone, once the catalog says that it has no record and the prefix is seen to be this cluster's. It first replaces the head with an empty one, which stops any process that still has the shard.
To end the drain only after a last collection would not have served a dead machine.

**Cost.** One listing for each such shard, every ten minutes. A dead machine's objects stay until it is drained, since it may return.

**Tests.** `e2e.TestADeadMachineThatIsDrainedLeavesNoRecordInTheBucket`, `bucket.TestAShardThatIsErasedKeepsNoRecordAndStopsItsOwner` and `shard.TestAStrangerDoesNotEraseAShardInABucket`.
