# Four guards, and the tests that were edited for 0.4.0

A model tester, who wrote none of these, found no bug in the product.

## Guards that had stopped failing

| guard | why | now |
|---|---|---|
| `rejoin-does-not-count-on-table-that-its-node-missed`, `record-names-table-that-its-node-missed` | Since [the quicker recoveries](../decisions/after-a-death.md) the next in line misses the table within 16 ms, before the first has rejoined. So the route stopped without either rule. | `sim.TestANodeDoesNotRejoinWithATableThatItHasMissed` holds up the others' reads. The old test stays. |
| `group-stays-awake-where-sleep-would-stop-its-time` | In both seeds the route woke on its last leader's machine, whose clock could tell how long it had slept. | If it sleeps, `sim.TestLoggedTimeThatIsAheadRunsOnAcrossSleep` cuts that machine off. Both seeds fail without the rule. |
| `glance-that-falls-short-calls-for-whole-look` | In real time, a sweep or a census may ask the machine that knows better. | `rollback.TestAGlanceThatFallsShortHasTheWholeCircleAsked` has neither due, in simulated time. The old test stays. |

## Edited tests

These verdicts are from reading the changes.

| test | as strict? |
|---|---|
| `chaos`'s wait for sleep | **No:** any alarm excused a route, even a false one. It must now list a broken journey too. In a run with 11 broken journeys, three routes did. |
| `daemon.TestAMachineNamesItself` | **Not in one respect:** nothing read the real host name any more. It does again. The rest is stricter. |
| `rollback.TestOneBadMachineCostsACallOnlyItsOwnWait` | **No, by design:** a machine that stutters may cost 70 ms, for 20. The shorter wait [gave up a protection](../bugs/qo1-a-stutter-cost-a-machine-its-time.md). |
| `sim.TestAReplayIsQuickOnASlowStoreWithWholePages` | Its staging is the same. The earlier, shorter lag now has `TestAReplayIsSeldomLateOnALessSlowStore`. |
| `e2e.TestEqualDisksThatFillTogetherLeaveRoomForAllButNewData` | Yes: the same checks, with less room beyond the mark. A large disk's mark is now tested only in `diskstore`. |
| `e2e.TestAJoinedMachineReturnsUnderANewName` | Yes. It demands one more refusal, and then does what that says. |
| The ledger's `rules_test.go` and samples | Yes. Only a list's ends went, which no release had. No stored row and no write's answer changed. |
| The gateway's `flood_test.go` and `stage_test.go`; `h2.TestAShelvedRequestIsStillAnOpenStream` | Yes: new arguments only. The floods drive the intake of HTTP/1.1, and HTTP/2's is another of the same type. |
| `gateway.TestAFloodIsShedBeyondWhatTheGroupClientHasUseFor`, `TestARoutesOnlyCallIsNotShed`, `h2.FuzzServer` | Yes. The first and the last check more. |
| `gateway.TestAStopAnswersEveryWriteThatTakesEffect`, `TestAStopTellsThoseWhoseCallsAreUndecided`, `bucket.TestAForkedLogIsRefused`, `h2.TestHeadersAreDecodedAsTheLibraryDoes` | Yes: they only follow a changed name or signature. |

## The 33 tests of 0.3.0 whose names are gone

25 were [renamed](../decisions/names.md), and are [listed below](#the-renamed-tests). These are the others.

| test | its successor |
|---|---|
| `TestACanvassClearsCallsOnlyIfNobodyKnowsBetter` | `rollback.TestACriticalCallWaitsForEveryMachine` has both outcomes. |
| `TestAPollWaitsForAMachineThatItCanReach`, `TestARelayAddsWhatItKnows` | Three cases of `rollback.TestAllButABystanderGoBackWithTheirMemoryAndTheirClocks`, with the real waits. |
| `TestAnOrdinaryCallWaitsForACensusThatBeganAfterIt` | `rollback.TestACallSharesNoCensusThatBeganBeforeIt`, and `shard.TestAnAnswerWaitsUntilItsCallIsCleared`. |
| `TestAForkHasBytesThatItsSourceHasLost`, `TestAForkAtAUsedPathTakesItsSourcesOldOffsets`, `TestARecordThatMovesBetweenTwoDumpsIsInOne`, `TestARestoreOnOtherMachinesStopsTheOldCluster` | All were expected to fail. The successors that [two](attack-stores-and-restores.md) [checks](check-of-clocks-streams-and-pauses.md) name are still there. The first two demand a refusal where the old ones wished for an answer. |

## Also read

[QM3's fix](../bugs/qm3-a-lone-survivor-led-everything.md) changes only when a node stands, and no other reader of its flag takes a pre-vote.
A leader that outlives all its peers stays `alone` until its next election, where it may wait for the turns of dead nodes.

**Not tried:** the other guards, and a chaos run with a false alarm.

## A second look

Another model tester closed the holes that this review had left.

| test | now |
|---|---|
| `chaos`'s `mayhem` | Its time runs from the last harm, or from when a process that was still stopped was woken. The scripted faults still count from their healing, since they probe only then. |
| `sim.TestLoggedTimeThatIsAheadRunsOnAcrossSleep` | With the rule, the route never sleeps on five machines, so the cut was never made. Sleep there now fails the test. A further case always makes the cut, and allows the 10 s that a change of machine may cost. |
| `sim.TestATimerWakesItsRoute` | The product was wrong: [WB3](../bugs/wb3-a-timer-waited-for-the-next-tick.md). |
| `balancer.TestABalancerMayHaveNoServer` | It is new, and panics without its fix. |

`witness.TestAShardThatIsShownAnothersMarkLateIsJudgedBehind`, as edited in `3f2eb2aa`, is **as strict**. It cuts its machine off one write sooner, and every check and limit is the same.
The mark is still planted for a step that the shard then takes, its tag is still dropped, and the machine is heard only after that. An earlier answer was a race in the staging, in which the shard rightly refused sooner.
It no longer has that machine answer once before the cut, which no check rested on.

## The renamed tests

Each was compared with its successor, word by word. All are as strict. Only names differ, but for two that also follow a changed type or signature (†). Their helpers were not compared.

| in 0.3.0 | now |
|---|---|
| `TestABeckonGoesByBothSpares` | `natsbox.TestARedirectGoesByBothSpares` |
| `TestACallerThatHasNotHeardOfAMoveLeadsNoCourierBack` | `groupclient.TestACallerThatHasNotHeardOfAMoveLeadsNoGroupClientBack` |
| `TestACourierMovesTheTimeOnOnlyFromAThirdMachine` | `node.TestAGroupClientMovesTheTimeOnOnlyFromAThirdMachine` |
| `TestAHubThatHasLostAWholeHandBeckonsItsListenersToASpare` | `natsbox.TestAHubThatHasLostAWholeHandRedirectsItsListenersToASpare` |
| `TestALogIsExtendedFromAMemo` | `wal.TestALogIsExtendedFromASavedTail` |
| `TestALogThatNoWriteHoldsLeavesAMemo` | `records.TestALogThatNoWriteHoldsLeavesASavedTail` |
| `TestAMemoCountsOnlyInItsEra` | `wal.TestASavedTailCountsOnlyInItsEra` |
| `TestAMemoFromBeforeAnAcceptanceInPlaceStopsNothing` | `records.TestASavedTailFromBeforeAnAcceptanceInPlaceStopsNothing` |
| `TestAMemoIsNotCrowdedOutByARewrite` | `wal.TestASavedTailIsNotCrowdedOutByARewrite` † |
| `TestAMemoIsTakenWholeOrTheGroupWaits` | `records.TestASavedTailIsTakenWholeOrTheGroupWaits` |
| `TestAMemoStaysUntilItsRecordHasRejoined` | `wal.TestASavedTailStaysUntilItsRecordHasRejoined` |
| `TestAMemoThatDoesNotJoinTheLogStopsTheGroup` | `records.TestASavedTailThatDoesNotJoinTheLogStopsTheGroup` |
| `TestAMemoThatIsAheadAndDoesNotJoinTheLogIsNotPassedOver` | `wal.TestASavedTailThatIsAheadAndDoesNotJoinTheLogIsNotPassedOver` |
| `TestAResumedCourierTakesNoAnswerToItsLaterSelf` | `groupclient.TestAResumedGroupClientTakesNoAnswerToItsLaterSelf` |
| `TestARushWaitsForTheCouriersTurnsAndIsNotRefused` | `gateway.TestARushWaitsForTheGroupClientsTurnsAndIsNotRefused` |
| `TestAnAcceptanceThatIsRepeatedKeepsWhatMemosHold` | `records.TestAnAcceptanceThatIsRepeatedKeepsWhatSavedTailsHold` |
| `TestAnAcceptedLossKeepsWhatMemosHold` | `records.TestAnAcceptedLossKeepsWhatSavedTailsHold` |
| `TestAnOlderMemoDoesNotShutOutANewerOne` | `records.TestAnOlderSavedTailDoesNotShutOutANewerOne` |
| `TestLongPollsAndHandlersWaitForTheCouriersTurnsToo` | `gateway.TestLongPollsAndHandlersWaitForTheGroupClientsTurnsToo` † |
| `TestNoWorkerMakesRoomBeforeItsMemoIsStored` | `sim.TestNoWorkerMakesRoomBeforeItsSavedTailIsStored` |
| `TestOneLostDiskStopsNoGroupHoweverLargeItsMemo` | `records.TestOneLostDiskStopsNoGroupHoweverLargeItsSavedTail` |
| `TestRidersLeaveTheLinkRoomForFetches` | `record.TestPiggybacksLeaveTheLinkRoomForFetches` |
| `TestShiftsSplitUnderLoadAndMergeAfterIt` | `sim.TestDynamicCrewsSplitUnderLoadAndMergeAfterIt` |
| `TestSleepersShareAShiftWhereTheRoomIsNotKnown` | `sim.TestSleepersShareADynamicCrewWhereTheRoomIsNotKnown` |
| `TestSleepersShareAShiftWhereThereIsRoomForNoOther` | `sim.TestSleepersShareADynamicCrewWhereThereIsRoomForNoOther` |
