# K280. Stories passed by their seeds' luck

**Found by** a model tester, who ran the simulator's stories with other dice: another second word for the generator in `dice.go`. A442's test passed with each of 20 sets.

## Four bugs in the product

| story | failed with | cause | fix | now passes with |
|---|--:|---|---|--:|
| one call hangs | 5 sets of 60 | A harmless call's trials fell together with another gateway's of the fatal call, and it was barred. | [The leader names the call.](../decisions/naming-a-fatal-call.md) | 300 seeds |
| one timer hangs | 6 of 60 | The keeper held a hung worker's successor back for 2.2 s while any quorum's start was awaited. In these stories the catalog's workers never start. | It waits for no slot whose last launch has failed. | 300 seeds |
| `TestSlowParts`, where all stutters | 5 of 16 | A worker that stopped out of step with all its crew had long round trips to each, and seemed slow. | A pulse says how late its sender's timers run. Six times the crew's usual lateness is taken off a round trip. | 40 sets |
| the same | | An idle worker forgets its lateness when its survey ends. One whose survey ended later compared itself with that. | It goes by what each said during the survey. | |

**What failed.** Taking off twice the crew's longest lateness left 6 sets of 40. A survey's timer is set as its worker wakes, so it sees at most half of a stop.

The keeper's fix made `TestBusyMachinesComeBackInTimeFromAPauseOfTheirWorkers` worse, since the absent catalog had held its spares back too. In 200 seeds the last route's median went from 3.8 to 4.1 s, and the longest from 5.2 to 6.5.
So the successors of over 16 silent workers now wait those 2.2 s in any case, unless a quorum needs them. That gives 3.95 and 5.2 s.

**Cost.** A pulse has one more number. Where a crew's timers run 2 ms late, a machine's network must be 12 ms slower than before to be avoided. In a storm, spares no longer wait for quorums' second launches.

**Tests.** `sim.TestACallThatHangsNeverHoldsUpAnother`, `keeper.TestNoSuccessorWaitsForAQuorumWhoseLaunchesKeepFailing`, `sim.TestAWorkerThatStuttersOutOfStepIsNoSlowerThanItsCrew` and `crew.TestAVerdictGoesByWhatTheSurveyHasShown`.

## Tests that were wrong

| test | cause | now |
|---|---|---|
| `TestAReplayOutlasts…`, two | In one seed the replay was over when the fault came. | Another seed takes its place. |
| `TestTrustedDisksThatHaveGoneBackLoseNoWrite` | Either of two checks sees K108's loss first. It named one, and failed with nine sets of 16. | It takes either. |
| `TestAHoldInDoubtEndsOnTimeAfterItsRouteHasMadeRoom` | Its control failed with three sets of 16. The trace showed TZ1's other trigger: none of the next workers was on the leader's machine. | The first of them is put there, with and without the reboot. It passes with 61 sets. |
| `TestAReplyOrRecheckThatBreaksALimitIsShownAndTriedAgain` | A scope with letters is retired by its last reply. If no client had seen a later index, the check of linearizability had no place for a `retired`, and called a right answer unsafe. | Such an answer is placed at or after the log's retirement. |

**Two tests staged no fault at all.** `TestAReplayWhoseLeaderIsKilledIsInTime` and `TestAReplayWhoseDiskFillsIsInTime` struck after 3 s, and the replay had become quicker than that.
They now strike after 2 s, count the seeds in which they did, and pass with each of twelve sets.

## Still open to luck

| test | fails with | cause |
|---|--:|---|
| `TestACrewIsMovedInTimeAcrossARestartOfAShard` | 2 sets of 31 | What is left of [L72](l72-moves-wait-in-turn.md): the leader learns of its shard's restart just before its entry would commit, and an election follows. It is one seed in 3,000, and the test runs 200. |
| `TestBusyMachinesComeBackInTimeFromAPauseOfTheirWorkers` | 2 of 16, before the last fix above | What is left of [O7](o7-restart-of-a-busy-machine.md): all 100 workers are replaced on a full processor. |
