# Were the tests weakened?

A reviewer who had written none of the code read every change to an existing test since `cb00b65`. The question was whether each scenario still has its faults and its checks.
No check of safety had gone without its mechanism. Six things had become weaker, and are restored.

| What had changed | Now |
|---|---|
| The end-to-end tests gave each node a worker, which is no longer the default | `e2e.TestOnSharedWorkers` repeats ten accidents with the default. They passed at once, and add four minutes of tests that run side by side. Tests of one route would show nothing new, so they are left out |
| The Go client and the generator took to events, so no fault met a long poll | `e2e.TestFollowersSeeEveryWriteOnceWhileLeadersDie` has ten followers that poll |
| After two late seeds, the simulator's keepers got 30 s to hear of a move | They get 5 s. The cause was as stated: a real keeper has its own courier |
| The disk store's tests of copies went, and the shard's new one used no store | `shard.TestALateCopyOfAFrameWritesNothing` |
| A launcher's clock leapt halfway between two looks, and had as long as before | It leaps just after one |
| The tie of two clocks cut off the launchers too | The old scene is back as `sim.TestASuccessorEndsATieOfTwoClocks` |

## Changes that looked weaker, and are not

- `rsm.TestACopySurvivesItsWorkers` has lives of 100 ms for 300. With 300 the faster copy needs one life, and tests nothing. With 100 it needs ten, and writes 1.06 times the state, where the limit is 1.5.
- Crowded workers get fewer successors in a split brain. With the old bound and no limit on events, the two seeds that had run out of events pass.
- The checker of linearizability takes a write's leaps from its own model of the log, and not from the product. A read just before a leap with no stamp is still checked under that leap, which could raise a false alarm.
- `progress.TestAnOrdinaryMachinesMessagesDoNotGrowWithTheCluster` no longer lets a busy host make answers late. It has the same limits, and `TestALookoutAsksNoMoreOnceEveryAnswerIsLate` bounds what lateness adds.

One bound is looser on purpose. A crew on disks may make 0.4 store calls a booking, for 0.3: see [frames](frames.md).

## Tests that went with their mechanisms

Older entries still name them.

| The scenario | Where it is now |
|---|---|
| A catalog goes back, and forgets a deletion or an upgrade | `steward.TestAnEraserThatIsHeldUpSparesAGroupThatOutlivesItsCatalog`, `steward.TestASuccessorIsGivenBackAnUpgradeThatWasLost`, `e2e.TestOneDiskThatRemembersALostDeletionStopsNoRoute` |
| The list is rebuilt from copies, or from a keeper's memory | `catalog.TestAFoundingNeedsEveryShardAndSomeCopy`, `catalog.TestNoCatalogIsFoundedOnDisksOfTwoHistories`, `steward.TestAKeeperThatIsPausedBeforeItsSaveSavesNoMemoryOverTheDisks` |
| A loss is accepted, in part or twice, and the real disks return | `provision.TestEveryRecordOfASuccessorHasTheBestLog`, `e2e.TestAnAcceptanceThatIsInterruptedAtAnyStepIsFinished`, `e2e.TestRealDisksThatReturnAfterAMistakenAcceptanceKeepTheirSale` |
| Restored machines meet their original, or miss a restore | `instance.TestNoMixOfSeedsLeadsARestoreIntoAnEarlierCluster`, `e2e.TestAMachineThatASecondRestoreForgetsStaysOut` |
| A restore or a second life is dated | `steward.TestAFoundingIsDatedAfterEarlierEvents`, `steward.TestARouteThatIsErasedFromDisksWithNoRoomKeepsItsDate` |
| An older program runs beside a newer one | `e2e.TestProgramsOfTwoProtocolsRefuseEachOther` |
| A write rides in the next call | `record.TestAFrameRidesUntilItIsAnswered` |

## Left as it is

The mailbox server [gives NATS its listener](../mailbox/mailserver/port.go) through a private field, as it did before `cb00b65`. That is what limits strangers on its port.
NATS's only public way is a relay in front, which every letter would cross. A version without the field makes the server refuse to start.
