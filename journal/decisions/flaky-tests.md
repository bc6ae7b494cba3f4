# Tests that fail now and then

**Problem.** Six runs of CI in a row failed, and the last three each in other tests that usually pass. With some 4,000 tests and guards, a rare failure of each is a likely failure of the whole.

| option | verdict |
|---|---|
| Repeat a test that fails | No. It would have hidden the two bugs below. |
| Lengthen the tests' limits | No. None of the causes was a limit. |
| Repeat each part on a third of its usual cores, and trace every failure | Done. |
| Starve the tests less | Done. The simulator now gives way, and a third as many packages run at once. `e2e` sets CI's length either way. |

## What the repeats found

| test | cause | at fault |
|---|---|---|
| `TestALaterEditOfTheClusterFileMovesNoRoute` | A machine that meant to keep the stored packing read it twice, and undid another's change in between. | Mayfly |
| `TestPowerCutsAmidCleaning` | A read set a timer and then chose between it and a free place. After a pause of 0.5 s both were ready. | Mayfly |
| `TestACustomersDetailsAreErasedAfterARetirement` | It waited for a read's index to be trimmed. A slow proof logs an entry that has an index, and is never listed or trimmed. | the test |
| the guard `launcher-checks-its-clock-when-worker-asks` | A pause between two readings of the clock made an old word look new. | the test |
| `TestAFolderIsNotSharedOrShrunk` | It listed a running cluster's unfinished file. | the test |
| `TestTheSeedsReturnWhileAMachineIsDead` | It placed its route before all machines were up, and then drew lots for a minute. | the test |
| `chaos`, `mistaken-loss` | It went by a view that lags, and took a second disk of three before the first had refilled. | the test |

Only the first was then staged on purpose. The others' causes are read from their logs and the code.

With 16 clusters on five cores, or a disk that stalled for 40 s, ten more tests ran out of time. We changed none of those. So that much starvation tells little.

**Wrong guess.** We blamed the first on a restarted keeper that would not know the old crews. It does. Two machines had each logged a repacking, half a second apart.

## The tests of sleep, tokens and series

Their authors had run them, and they had passed. A reviewer read those that use real time, repeated them side by side on four busy cores, and ran each new guard twice.

| test | cause | mend |
|---|---|---|
| `TestASleepersDamagedRecordIsRepaired` failed two runs in six | It waited for a line in the log. In 4 of 16 further runs the piece was repaired with no such line. By the code, a node finds the loss as it tidies up to sleep, and leaves before the store has answered. | It reads the piece back, and compares its bytes. |
| `TestAWatcherGoesOnAfterThePagesThatItHasTaken` hung once | It wrote until the watcher declined a page. One that lagged filled its window from the history, and was offered none. | Pages are offered only once the log is longer than the window. It passed 330 runs, and fails if a taken page does not move the watcher on. |
| `TestThePageSaysWhatIsDownAndWhy`, by reading | It killed a shard once the page said that all was well, which a bare majority is. | It waits for every node. |
| the guard `sleepers-note-holds-only-for-its-own-log`, always | A newer rule woke the route first. | Its test also runs with no record behind. |

**Wrong guess.** We took the first for a table that had become garbage. The snapshot had not moved in any run.
Twelve runs under the race detector did not show the second. It took some tens without it, with `-cpu 1,2,16`.

## Two that failed in CI at `54b7bf5d`

Both were faults of the tests.

- **`cli.TestLogStartsAfterATrimAndNeverJumpsOverOne`.** The client probes for HTTP/2 in the background, and the stand-in gateway counted the probe as a page of the log if it came first. The stand-in now serves only a route's paths. The test failed several times in 1,500 runs before, and never in 1,500 after.
- **`e2e.TestSleepingStreamsAreSweptAndSleepOn`.** It took any waking within 65 s of its start for the backup's doing. But a group of streams is woken to flush its first write, 30 s after it: 28 traced runs all showed that, and no other waking after the backup. A slow run was still looking then. The fork now expires sooner, and from the flush on, the test excuses the two groups that were written to. At first it stopped looking then, which a model tester found too weak.

`e2e.TestOldSleepersWakeAndOldPredecessorsCanBeRevertedTo` failed once later. A fork's page stops at the end of a source once the read has taken a second, and by reading, that source's group was waking. The test now repeats a read that was both that slow and cut short.

`e2e.TestAGroupThatHasEndedAnswersNothing` once read at index 4 after a revert, and demanded the last sale's. By reading, the old group had logged the time after that sale. The test now takes any later index from before the leap. All those of the group that ended are beyond it.

The chaos test of lost disks once took 6.2 s to recover, for 5. Its generator was half a second late too, and we were building and testing on the same disk just then. That is the likely cause, but is not shown. The test is unchanged.

`e2e.TestALargeClusterGoesBackWithItsMemory` once failed in its staging, which tells three machines of a later count in turn. One refused that as behind. By reading, the first had already made a shard start a new run. The staging now allows that of all but the first. What the test demands is unchanged.
