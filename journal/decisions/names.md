# Plain names

## The problem

A reader of `17bf798e` had to learn some twenty private words before the code made sense, and several packages were named for a metaphor and not for their job.
`provision` lay under the keeper, though the admin port, backups and the witnesses all imported it. `witness` meant two things.

## What changed

No behaviour, flag, metric, JSON tag or stored name changed. Earlier entries of the journal keep the old words.

| was | is |
|---|---|
| `internal/cluster` | `internal/daemon` |
| `cluster/progress` | `daemon/witness` |
| `proto/witness` | `internal/quorum` |
| `keeper/provision` | `internal/records` |
| `keeper/steward`, `keeper/planner` | `keeper/disks`, `keeper/placement` |
| courier | group client, in `internal/groupclient` |
| shift; dormitory, slumber | dynamic crew; idle groups |
| lobby | clock wait |
| memo | saved tail |
| hearsay | high-water mark |
| beckon | redirect |
| rider | piggyback |

Words that users see stay: route, keeper, crew, shard, seed, launcher, witness and landmark. The rollback defence's own words were left to its rewrite.

## How

A script changed identifiers, comments and messages each in its own spelling, and left strings without spaces alone, since those are stored or sent.
The format samples, which pin every such byte, passed unchanged. Two guesses were wrong: `records` shadowed five variables and a type,
and the courier's type could not become `Client`, which its package already had. It is `Core`.

These tests were renamed by the same rule, and not otherwise changed: `TestABeckonGoesByBothSpares`, `TestACallerThatHasNotHeardOfAMoveLeadsNoCourierBack`, `TestACourierMovesTheTimeOnOnlyFromAThirdMachine`, `TestAHubThatHasLostAWholeHandBeckonsItsListenersToASpare`, `TestALogIsExtendedFromAMemo`, `TestALogThatNoWriteHoldsLeavesAMemo`, `TestAMemoCountsOnlyInItsEra`, `TestAMemoFromBeforeAnAcceptanceInPlaceStopsNothing`, `TestAMemoIsNotCrowdedOutByARewrite`, `TestAMemoIsTakenWholeOrTheGroupWaits`, `TestAMemoStaysUntilItsRecordHasRejoined`, `TestAMemoThatDoesNotJoinTheLogStopsTheGroup`, `TestAMemoThatIsAheadAndDoesNotJoinTheLogIsNotPassedOver`, `TestAResumedCourierTakesNoAnswerToItsLaterSelf`, `TestARushWaitsForTheCouriersTurnsAndIsNotRefused`, `TestAnAcceptanceThatIsRepeatedKeepsWhatMemosHold`, `TestAnAcceptedLossKeepsWhatMemosHold`, `TestAnOlderMemoDoesNotShutOutANewerOne`, `TestLongPollsAndHandlersWaitForTheCouriersTurnsToo`, `TestNoWorkerMakesRoomBeforeItsMemoIsStored`, `TestOneLostDiskStopsNoGroupHoweverLargeItsMemo`, `TestRidersLeaveTheLinkRoomForFetches`, `TestShiftsSplitUnderLoadAndMergeAfterIt`, `TestSleepersShareAShiftWhereTheRoomIsNotKnown`, `TestSleepersShareAShiftWhereThereIsRoomForNoOther`.

## A deletion that we did not make

The group client's `askRivals` lets one stuck call try a leader of a lower term. It was there for restores, which now make a new cluster, so it looked needless.
But a term can still fall with no write lost: a route elects a leader, commits nothing that a caller hears of, and its machines go back to just before that. A caller outside them would then name the higher term for good, and never be answered. It stays, at 30 lines.
