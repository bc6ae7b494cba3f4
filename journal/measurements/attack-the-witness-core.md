# A model tester's attack on the witnesses' core

It read the core and its first stage, marks in commits, and had twenty minutes. Neither was safe to merge.

| find | where | what happens | test |
|---|---|---|---|
| YF1 | core | Above twelve machines a panel is the circle. Seven dead machines of 15, or eight of 40, stop a shard. | `witness.TestAMinorityOfALargeClusterStopsNoWrite` |
| YF2 | core | Launchers' machines alone can save a mark, and no disk waits for them. An old disk serves though every seed answers. | `witness.TestAMarkIsSavedByAMachineThatTheDiskWaitsFor` |
| YF3 | core | What a seed with an empty folder inherits counts in a proof. | `witness.TestWhatANewSeedInheritsProvesNoDiskWhole` |
| YF4 | first stage | A resumed shard that is found behind by a step goes on landing calls. Their commits raise its step, so it is judged whole. The core's tags stop that on disks, and by reading not on PostgreSQL. | `witness.TestAShardThatIsFoundBehindDoesNotOvertakeItsWitnesses`, which passes before that stage |

All four were shown by real mirrors in one process, and none on a real cluster.

## On real processes

- **The core, on six machines under load, once.** 0.3.0 founded the cluster. Then came an upgrade by power cut, a power cut beside a dead seed (4.3 s), its return with 0.3.0's folder, half down,
  an empty machine, and three folders reverted beside a dead machine. The routes stopped for half down and for the revert, and went on with the real folders. None of 1,163 writes was lost.
- **The first stage, under the independent check** (seven shards, 19 faults, three cores). Only the limit on recovery was broken: 6.5 to 11.1 s in two episodes, with the cores 95% busy or more.

## Rewritten tests

Those of looks, absences, canvasses and the lease keep their faults and checks, and so do the four that were deleted. The moved tests of the census and the tally were not compared with their originals.
`TestNoWriteIsConfirmedUntilItsStepIsSaved` lost its case of six machines, where a launcher's save was not enough. That hid YF2.

## Not tried

The scripts of earlier finds, a whole run of the check on the core, real clusters of one, five or over twelve machines, PostgreSQL, resumed memory on real processes, and the fixes of YF1 to YF3 beyond these tests.
