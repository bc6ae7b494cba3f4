# K115. A restore under a clock that was behind gave indexes out again

**Found by** a model that read the manual, which said so.

**Cause.** A restored cluster's indexes leap by the clock, or past what its backup shows. The backup shows nothing of what ran after it.

**Fix, in part.** They now also leap past the time at which [the landmark](landmark.md) of any seed was last saved. That covers a restore on the same machines, and costs nothing.

**What is left.** A backup is restored on new machines whose clocks are a day behind, after an earlier restore; or the clocks are right, and this is the first. The bytes and the clocks' readings are the same, the second must serve, and whichever index it begins with, the earlier restore could have passed it.

**Tests.** `e2e.TestARestoreIsDatedAfterTheLastClusterOnItsMachine`. `state.TestAClockThatIsBehindGivesNoIndexAgain` is expected to fail.
