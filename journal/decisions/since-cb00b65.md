# What became of `cb00b65`'s bugs, data and programs

A model that had written none of this checked it at `5b487302` and just after, on five cores of a busy machine.

## Its known issues

Its README lists 45. We compared the text of each test with its old form, read those that had changed or been replaced, and ran them all, with PostgreSQL and the AWS emulators. We did not compare the functions that they call: [changed-tests.md](changed-tests.md) does.

**19 are closed,** each by a test that passes.

| issue | test | its accident |
|---|---|---|
| N2 | `e2e.TestALoneMachinesWholeFolderIsMissing` | The same. `up` must now refuse, and the volume is then put back. |
| N5 | `sim.TestALoneMachinesWrongClockExpiresNoHold` | The same. |
| U8 | `ledger.TestALostBookingsNameLeadsToNoOtherAtVersion1` | The same. Indexes still come again after a loss that nobody sees. |
| L31 | `sim.TestCrewsOfTwoRoutesFitBesideADeadShard` | The same. |
| A130 | `sim.TestARouteIsAnsweredIfOnlyAnotherKeeperHearsItsWorkers` | The same. |
| Z14 | `keeper.TestAKeeperThatLosesLargePacketsLeavesEveryRouteAMajority` | The same. |
| Y1 | `steward.TestANameThatAnOlderProgramDeletedIsCreatedWhileItsOldShardsAreDown` | The same. |
| G2 | `gateway.TestAStoreThatKeepsSlowingOnlyMakesCallsWait` | The same. |
| Z29 | `shard.TestAShardStartsThoughALaterCallIsNeverAnswered` | The same, for three kinds of call. |
| Y3 | `admin.TestALossIsAcceptedOnASlowStoreWhileItsWorkerIsReplaced` | The same slow store and claims, against a succession. |
| Z24 | `diskstore.TestADiskDoesNotVouchForDamageThatNothingHasRead`, `e2e.TestTheLastGoodCopiesAreNotSafeToDestroy` | The same damage, and then the scrub that `safe-to destroy` asks for. The old runbook's look at the metrics would still miss it. |
| Z73 | `steward.TestAKeeperThatIsPausedBeforeItsSaveSavesNoMemoryOverTheDisks` | The late save lands on the real disks. The pause is no longer played. |
| Z45 | `steward.TestAnEraserThatIsHeldUpSparesAGroupThatOutlivesItsCatalog` | Replaced. The eraser is held up before each of its calls, while the catalog is founded anew. |
| Z49 | `steward.TestALossThatWasAcceptedByMistakeIsUndone` | Replaced. Here the real disks return together. They return one at a time in `mayfly chaos --faults mistaken-loss`, whose one run broke no promise. |
| Z31 | `catalog.TestADiskFromAHistoryThatWasGivenUpChangesNoGroup` | Replaced, with seven such histories. A disk that is there at a founding still adds its routes. |
| Z59, Z71 | `instance.TestNoMixOfSeedsLeadsARestoreIntoAnEarlierCluster`, `e2e.TestATrialNeverJoinsSeedsOfItsOriginal` | Replaced, with every mix of five seeds. |
| Z58, S51 | `e2e.TestProgramsOfTwoProtocolsRefuseEachOther` | Replaced. The other program is refused. The test builds a later one, not an older. |

**26 are open.** [Limitations](../../docs/limitations.md) lists each with all its tests, which are expected to fail. Their scenes are as they were, except as noted.

| issue | its first test | |
|---|---|---|
| N1 | `progress.TestADiskGoesBackWithEveryWitnessThatAnswers` | |
| N3 | `sim.TestAMajorityGoesBackAndItsWorkersDie` | |
| A24 | `sim.TestAMajorityGoesBackAndOnlyAGatewayKnows` | |
| A120 | `sim.TestAShardIsLostJustAfterItsWorkerHasMadeRoom` | |
| N4 | `progress.TestAMachineGoesBackWithItsMemory` | |
| U40 | `node.TestALeaderThatHearsOnlyFrozenMachinesStampsNothingLate` | |
| L3 | `sim.TestARestartBesideADeadShard` | |
| A38 | `progress.TestAShardServesWhileEveryWitnessHangs` | |
| U7 | `sim.TestOneWrongClockOfTheTwoThatAreLeftStopsNoWrite` | |
| L10 | `sim.TestARouteOutlivesItsWorkersWithoutAKeeper` | |
| M7 | `natsbox.TestWhoeverHasLostAWholeHandIsStillHeard` | |
| G10 | `gateway.TestTheBacklogOfAVeryLongOutageDrains` | Narrowed. Its old test, of an outage of 15 s, now passes. This one has 45 s. |
| Z10 | `e2e.TestARouteThatIsCreatedBetweenTwoDumpsServesAfterTheRestore` | |
| M8 | `sim.TestARouteWritesWhileItsMajorityIsCopied` | |
| O7 | `sim.TestABusyMachineRestartsInTime` | |
| O10 | `sim.TestABusyClusterComesBackInTimeFromALongStopOfItsMail` | |
| K6 | `sim.TestRoutesComeBackInTimeWhenATableWithNoRoomIsQuickAgain` | |
| L72 | `sim.TestACrewIsMovedInTimeFromThatMachineOnASlowNetwork` | |
| L70 | `sim.TestALeaderThatCannotCommitIsReplacedInTimeOnASlowNetwork` | |
| L5 | `sim.TestARecoveryFromABurstIsQuickOnASlowStore` | |
| A131 | `sim.TestARejoinBesideAnUnheardWorkerIsQuickOnASlowNetwork` | |
| A240 | `sim.TestALeaderWhoseShardKeepsRestartingIsReplacedInTimeOnASlowNetwork` | |
| L71 | `sim.TestAFollowerWhoseCopiesLaggedLeadsInTime` | |
| K13 | `sim.TestTwoWorkersThatLoseTheirCommonServerInSilence` | |
| Z11 | `dynamo.TestADeletionAfterARestoreLeavesNoObjects` | |
| Z75 | `sim.TestAReplayOutlastsARestartOfAFollowersShard` | [Scripts](../bugs/z75-late-seeds-with-no-known-cause.md#the-stories) have replaced its pinned seeds, which each change of timing undid. |

## Its data

The old programs wrote each cluster, took a backup, and were killed. The new ones opened the folders, and restored the backup.
For bookings we compared each route's ID, whole log, sailings and sold seats, and repeated one hold in sixty under its key. For the others we repeated every write, and compared the answers and the history. **Nothing differed.**

| cluster | entries | opened as |
|---|--:|---|
| one machine, eight routes, a retired sailing and a deleted route | 48,284 | the folder; the backup; the folder with `--idle-after`; a series of two backups of that |
| the same with seven shards and four nodes a worker | 48,450 | the same four |
| seven machines with ten shards, TLS and tokens | 18,983 | the folders; the backup |
| the old manual's counter | 3,000 | the folder; the backup |
| the old `examples/locks` | 4 | the folder; the backup |

The old `up` and the old library client then refuse the folder, and say why.

The old programs also wrote 4,503 entries to PostgreSQL, and 1,803 to the emulated DynamoDB, and were killed. The new ones showed the same logs and seats, and repeated every hold's answer. We restored no dump of those.

## Its programs

- The old manual's worker, its library calls and `examples/locks` build unchanged, and ran as above. The old Go client's three examples pass against a new cluster, built with either library.
- The old README's and API page's examples work, as do the runbook's commands for one machine and those for TLS. So does the old `mayfly bench --admin`, whose checker found all five promises kept on a new cluster.
  On the two upgraded ones it left four answers unchecked. We had extended a hold there, which it cannot model.
- Every old command and flag is still there, and so is every member that seven views of the admin port showed. The two metrics that are gone are in the changelog.
- Tokens such as `admin`, `#x`, `[x]` and `a=b` still work in the variable.

The changelog lacked the changes to Go packages that few would import: `ferrybook/gateway` is gone, and so are a few names of the stores and the mail.
Three more changes stood only among the new features: records move unasked, the booking token opens more, and the AWS template's table is optional.
