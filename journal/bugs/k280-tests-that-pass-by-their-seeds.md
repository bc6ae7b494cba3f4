# K280. The tests of K121 pass by their seeds (open, as part of K121)

**Found by** a model tester, who ran the simulator's stories with other dice: another second word for the generator in `dice.go`.

**A442's test** passed with each of 20 other sets of dice.

**K121's two tests** failed with 11 of 60 sets, always where the machine hangs. They are unchanged, and pass with their own dice. So about one change in five that shifts the dice will fail one of them, for one of these reasons.

| test | cause |
|---|---|
| one call hangs | A second gateway is given the fatal call, and must find it anew. A harmless call at the first has outlasted the same leaders. Both gateways hear of each new leader together, so their first trials always fall together, and their second now and then. The harmless call is then barred for 2.4 s. |
| one timer hangs | Four leaders hang, and their successors each wait 2.2 s. The keeper holds back a spare while any quorum's start is awaited, and in these stories the catalog's workers never start. |

**Tried.** With that wait taken out, the timer's test passed with all 60 sets, and the call's still failed with 5. We left the wait, which lets quorums start first on crowded cores.
We did not try more jitter for the trials. By our reckoning it only changes who is late: if the fatal call goes first, the harmless one waits for one more leader.
Gateways would have to share what they suspect.

**Test.** `sim.TestACallThatHangsNeverHoldsUpAnother` searches the seeds until a write is late, and is expected to fail.

## The other stories

All were run with one other set of dice, and five tests failed. None showed a new bug in the product.

| test | cause | now |
|---|---|---|
| `TestAReplayOutlasts…`, two | In one seed the replay was over when the fault came. | Another seed takes its place. |
| `TestTrustedDisksThatHaveGoneBackLoseNoWrite` | Either of two checks sees K108's loss first. It named one, and failed with nine sets of 16. | It takes either. |
| `TestAHoldInDoubtEndsOnTimeAfterItsRouteHasMadeRoom` | Its control fails with three sets of 16. We take that for TZ1's other trigger: none of the next workers is on the leader's machine. | Unchanged. |
| `TestSlowParts`, where all stutters | One election in ten routes, where it allows none. It was not traced. | Unchanged. |

**Two tests staged no fault at all.** `TestAReplayWhoseLeaderIsKilledIsInTime` and `TestAReplayWhoseDiskFillsIsInTime` struck after 3 s, and the replay had become quicker than that.
They now strike after 2 s, count the seeds in which they did, and pass with each of twelve sets.
