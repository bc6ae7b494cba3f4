# CD2. After a drain, a cluster in a bucket could not be restored in place

**Found by** a model tester, who attacked the fix of BG5. No release had it. Every machine refused: "store-5: it is behind: it has counted to 0".

**Cause.** That fix erases a gone shard's objects, its count too. The restore compared every shard's count with what the witnesses remember, also of those that are gone.

**Fix.** It leaves those out. None of them serves again.

**Test.** `e2e.TestADeadMachineThatIsDrainedLeavesNoRecordInTheBucket` now ends with a restore.
