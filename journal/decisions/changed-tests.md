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

## Since moves, joins and the courier's gate

A second reviewer, also a model that had written none of the code, read every change since `0126e621` to a test, a guard, the simulator, the model or a benchmark. No guard had gone, and no sample of a released format had changed.

| What had become weaker | Now |
|---|---|
| A new `keeper/placement_test.go` overwrote the old one, with four tests of zones and slow workers. Nothing failed, so nobody saw it | They are back, and pass unchanged. Comparing the names of all tests at two commits finds this |
| Two tests gave the gateway 5 s to stop refusing after an overload, for 1 and 3. It needed 3 and 4 | The limits are back, and [the courier](recovery-under-load.md) was changed to meet them |

These changed with the behaviour, and keep their faults and their checks of safety:

| Change | Why it is as strict |
|---|---|
| A file that drops, swaps or adds shards is no longer refused (`e2e/renumber_test.go` and three others) | The same files are given. Every shard must stay on its machine, no two machines may run one, and the seat stays taken |
| An empty machine that the seeds do not list joins | One that has ever run may not: `cluster.TestOnlyAMachineThatHasNeverRunAsksToBeAdmitted` |
| `instance.TestNoTwoMachinesAreGivenOneShard` lost its step for a running machine | That takes no shard from its file now. `e2e.TestARunningClusterIgnoresAFileThatDropsOrMovesShards` swaps two under it |
| A question in `instance`'s tests may take a minute, for a second | None of their machines hangs, and none of them times an answer |
| Five tests of long `Retry-After`s are gone | It is always one second. The two tests of a long outage's backlog stay |
| The gateway's models warm up for 3 s, for 15, and more of them run without the race detector | Their loads and limits are the same, and each runs on one goroutine |
| The model has no rules "the registry is always asked" and "asked last", and a move is no loss | The adversary may now do more. The three stories still break a promise without their new rule |
| The simulator counts an unfinished move's old record for its node, and exempts the copies of the list | Without moves the checks are the same. It now also fails if a record is erased while it is needed |
| Two guards name unit tests | One's symptom depended on a race, and a newer rule hides the other's. Their old tests still run |
| Four end-to-end tests and one of the launcher wait for something else | Each had a race in its set-up or in how it looked. No fault or verdict changed |
| After a mistaken acceptance, chaos asks `safe-to stop` before it swaps each volume back | The swaps were always meant to come one at a time, but a view that lagged let two overlap, which is beyond the bound on losses. The same faults follow, and it now also fails if that is never safe |
| Z75's test pins one late seed, for three others | Those three now end in time, with no other failure. The bug stays listed, and [scripts](../bugs/z75-late-seeds-with-no-known-cause.md#the-stories) have since replaced that test |

Two things are not the same, and stay so:

- **Most end-to-end tests run with `--move-after 0`,** since they aim at where the records are. So only the simulator, `mayfly chaos --faults moves` and the tests of healing and joining meet moves that nobody asked for.
- **The on-sale benchmark has 10 gateways, for 14, and dials its crowd's connections before the sale opens.** It no longer shows what a rush of new connections costs, and its figures cannot be compared with older ones.

### Races in the new tests

These were found by reading, and none had been seen to fail.

| Race | Mend |
|---|---|
| A crowd runs out of seats after 50 s at the soonest, and then shows no progress. The new tests took up to 80 s on starved cores | Each customer takes its last 200 seats slowly |
| A shard was killed as soon as a restarted cluster was ready, which a bare majority is. That stops the route for good (L3) | The test first waits for every node |
| A server that was not listed, since its machine answered late, passed for restarted | The test waits until it is listed, and then compares |
| Machines were stopped before all had heard that a drained one was gone | The test waits for each |

A second reviewer checked these four mends. Each adds a wait, and keeps its faults and its comparisons.

## Since sleep, cues, tokens and series of backups

Another reviewer read each change to a test, a sample or the generator since `71ba4439`. No test's name has gone, no guard was dropped, and no limit was loosened.
Samples of stored formats were only added to. Those of letters and frames were made anew, which an unreleased protocol allows.

| Change | Why it is as strict |
|---|---|
| The test of the longest entries has 1,024 routes, which is no longer two pages' worth | It always had 1,024. It fails if a page's limit in bytes is taken out |
| `--routes 1000000 --lambda f` was accepted, and 250,001 is refused | That is the new limit, which the changelog gives |
| The guard of a walk's files names a unit test | The symptom is the same, and now comes by construction. The random crashes still run, with the same calls |
| The simulator lets a sleeper's note be rewritten | Only that one key is exempt, and no table has it |
| The simulator counts a write's cues as a round of clocks | Such rounds are left out of the capacity that busy tests are given. Otherwise cues would have raised it |
| Stories that bar the peers' mail also bar cued times | They would otherwise have let some through |
| Chaos takes a sleeping route for whole | No route sleeps without `--idle-after`, so the older runs are the same. With it, a sleeper may pass before its keeper has checked it. Only the simulator demands that each of its records rejoins |
| The template's test of roles is for DynamoDB only | A new test demands that the stack on disks has no such policy |
| Two tests of the live page give `--demo` | A new one demands that it books nothing without |
| A290's and A340's tests no longer expect a failure | They demand what they used to miss |

The generator's traffic is the same, and it counts each wait as before. Four things in it do bear on figures:

- **It collects its garbage [more rarely](turns.md#the-generators-collections).** Its own lateness is part of each wait, so that can lower p99 with no gain in Mayfly. Mind this beside older figures.
- **Its followers leave a gateway that stays slow,** by the Go client's own rule. Another client's would not.
- The steady phase before a machine's fault lasts 15 s at most, so the p99 that the fault is compared with is noisier.
- A phase at under a tenth of the rate is valid with no call.

## Since echoes, held refusals and the bound on a link

Another reviewer read each change to a test, a guard, the simulator, chaos or the generator since `896cd649`. Of that commit's tests only Z75's has gone, none of its guards was dropped, and no limit was loosened. Samples were only added to.
The simulator's couriers now send echoes, as real ones do. Four tests and five guards came and went with [the recall of logs](../bugs/a400-a-backlog-fills-the-link.md#the-recall-lost). Those of `Follow` stay.

| What had become weaker | Now |
|---|---|
| The gateway's model held every refusal, even once the gateway sent a silent route's at once. That spared the tests of backlogs some retries | It holds only what the gateway would. The verdicts are the same |
| `gateway.TestTheBacklogOfAnOverloadDrains` looks for refusals over 5 s, and one can now be held for 6 | It also demands that none is held |

| Change | Why it is as strict |
|---|---|
| The tests of A240, A341, A391, A400, A401, A410, K13 and L70, and one each of L72, O7 and O10, no longer expect a failure | They demand what they used to miss, with the same stories and limits. O7's runs all of the 32 seeds that it used to search, and one of L70's has 50 for 5 |
| Z75's pinned seed has become [three scripts](../bugs/z75-late-seeds-with-no-known-cause.md#the-stories) | That seed now passes, and so showed nothing. Each script expects the same failure within the same five seconds, and a fourth passes with a harmless fault. They do not stage all of that seed's faults |
| One of L5's searches 40 seeds for a late one, for 5 | Fewer are late now. It still expects a failure |
| A390's test demanded a yes from `safe-to` before and after a move, and now demands a no | After the move a route would keep one record of three, so no fix could have passed. It still demands the old yes once no record can move there |
| Three of A120's tests have one more fault: the worker that remembers is replaced first | The keeper no longer ends the first one, so the stories would never reach their loss. Their offsets and checks are the same. The old story is `sim.TestNoMemberMakesRoomWhileTooFewRecordsHoldItsWrites` |
| The guard of a shift with no room names a new test | A341's fix lets the old one pass without the rule. The new one allows 0.9 s, for 1.5, and the old one still runs |
| Two guards' markers have moved | Each takes out the same rule. The replica's twins now compare heartbeats too |
| The gateway's model tells it how late its timer is | It is late only where its refusals already took the workers' time, and by as long as the least busy worker's queue. That is a model's guess, and the two tests of backlogs that drain rest on it |
| The simulator's checks allow [two more steps](two-steps-the-checks-did-not-know.md): a pending route is placed again, and wrong clocks refuse an ID | These are wider on purpose, since the manual allows both. Each is taken only on conditions, which tests break in turn. No seed or fault changed |
| Chaos looks for zombies at least once, even after a recovery of over 10 s | It used to report them all without looking. Such a run has failed already. A first form could read the store's count before a zombie had written, which this review missed. It waits 0.2 s again |
| A late recovery is no longer counted among the wrong answers | It still breaks promise 5, and fails the run |
| The launchers that a benchmark harms are those with the most nodes | They used to be the last, which might have none. So those phases are harder than in older runs |

The generator draws the same calls, times each from when it was due, and records every try for the same checker. Its limits of validity are the same. These changes do bear on figures:

- **It is [more punctual](front-again.md#the-generator).** Its lateness is part of each wait, so p99 falls with no gain in Mayfly. Mind this beside older figures.
- **It dials 128 connections at a time in all,** where eight gateways allowed 512. A try that finds none takes HTTP/2, so a stall brings a gentler rush of connections. A phase with over 5% of those is still invalid.
- It notes an HTTP/2 try as sent when it has queued it, as before, and may start 31 more calls before it writes. That time is in the wait, and not in the lateness.
- Only the new scenario `flood` has other traffic: no bursts, and sailings that are opened ahead. No test runs it against a cluster, since it takes every core.

### Races in those new tests

The new tests that use goroutines or real time ran 3 to 180 times each under the race detector, on 1, 4 and 32 threads of four shared cores. None failed.
One race was found by reading. `natsbox.TestAnEchoIsNoAnswerFromALanesListeners` waited for a single echo, which a post may drop. It now sends them until one is back.

## Since `6a125c19`

A model that had written none of these changes checked seven tests whose names have gone, and those that had changed with no review or were known to be weaker. Where a row says that a test fails, the code was broken to see it.

| What had become weaker | Now |
|---|---|
| `e2e.TestARouteOfOneNodeServesWhileEveryLaunchersUpHangs` gave its write a minute, for 5 s | It has fifty ticks of 100 ms. Each also waits for an answer from the catalog, so only a cluster that is slow as a whole gets longer. It fails if a launcher takes 25 s to stand in |
| `progress.TestACensusHearsABystanderAtItsUsualPace` passed on any one of ten tries, and even with a patience of 1 ms | Only a try that took 100 ms earns another. `TestACensusGivesASilentBystanderItsTime` has one try, and fails with a patience of 50 ms |
| `progress.TestThereAreNoDeputiesWhileAMachineRefusesTheCounts` let a shard sell through nine refusals | Each try has new machines, so the first refusal must suffice. It fails if two are needed. A rule that worked only now and then would still pass |

| A name that has gone | Verdict |
|---|---|
| `TestACriticalCallDoesNotWaitForAMachineThatGetsNoDatagrams`, `TestAShardCountsPastABystanderThatKnowsLittleMore`, `TestCriticalCallsBeyondABurstWaitForNoCanvass` (`3f3eee84`) | Stricter. They expected cases of N4, and their successors demand the promise. Each fails without its guard's rule. The third now has fake peers, and checks that the calls wait |
| `TestEntriesAreForgottenAfterACommitThatWentRoundTheLibrary`, `TestWhatGoesRoundTheLibraryIsWhatItWouldDo` (`558378b2`) | They went with [their mechanism](no-fast-path.md). The second would compare the library with itself |
| `TestOnlyADeadlineThatWasLeaptOverIsPutOff` (`29024807`) | It demanded bug K102. `TestALeapPutsOffExactlyTheHoldsThatWerePending` keeps its other checks, adds four, and fails without the fix |
| `TestWithoutTheCatalogWorkersAreReplacedAndNoRecordRejoins` (renamed in `4898a32a`) | A crashed shard's record may now rejoin, by K120's fix. The same kill must show that, and a wiped disk must still wait. The wait of a whole disk after a reboot is left to K120's own test |

| Change | Verdict |
|---|---|
| TI5 (`e8038a61`): a story with a real leader replaces a fake group | As strict. The fake had the lateness built in, so no fix in the leader could pass. The story allows 50 ms, and has 148 to 337 without the fix |
| PR1 (`f9c24d94`): `/readyz` may refuse for the first 5 s | That is the promise's limit. It fails without the fix, and also if a silent route passes for serving, which is new. PR1's guard names a unit test (`a1cb3365`), which notices, and its story still runs |
| TK2 (`d1e33d5e`): the copy has the original's bucket, and the restore's new step | As strict. It has the same skew, demands the exact rows, and fails with no graves |
| K150 (`f9c24d94`): the launchers say what their programs have | Stricter. It keeps both cases, adds two, and fails if their word is ignored |
| L62: the story's replay is slow by a costly machine | The story alone is weaker: it passes if the verdict does not stand. `node.TestAFewQuickCallsWipeOutNoDebt` then fails, and the story fails with no verdict. Together they are as strict |
| L85 (`2f0cb12f`): the model puts off fewer timers | Right. The manual of `6a125c19` says `Deadline(at)`, and outcomes are still compared exactly. Seed 866 fails if TR3 is put back. The model knows no leases, so only `rsm`'s tests cover their timers |
| The guard `log-of-lost-witness-is-not-taken` takes a second symptom (`44ccff88`) | Its test is unchanged. A wrong era can come only from the old disk, so either symptom shows that its log was taken |
| The simulator allows a leap after a doubted stamp (`275afb5c`) | Weaker, and it stays so: U40's fix makes such leaps. It believes the log's own mark, so the seeds would not notice a leader that doubted every stamp. `TestTimeThatIsConfirmedEndsAHold` and `TestAHoldFromTwoMachinesEndsOnTime` then fail |
| `e2e.TestAClusterOfSeveralMachines` lets two workers share a machine, and waits for that (`b91feeeb`) | Weaker, and it stays so: the old demand raced with the launchers' starts. `keeper.TestACrewStartsOnFiveHostsIfAllAreUp` has it now, and fails if even two may share |
| `e2e.TestSleepingStreamsAreSweptAndSleepOn` excuses two groups of eight after 27 s (`6cf9791e`) | The old test was wrong, since those two then wake to flush. A backup that woke sleepers would wake the other six too. Only a slow run would miss a sweep that woke just those two. This was judged by reading |
| `progress.TestAWitnessThatComesLateWithAStepHasTheDiskJudgedAgain` tells its step only to the live witness (`3f3eee84`) | As strict: it fails if a late witness's step is ignored. `TestAMachineThatLosesItsFoldersLastStepTooIsFoundOutByAnother` still has a step find its way past dead witnesses |

Nobody had seen the tests of TR1 to TR3 fail. Each fix was undone by itself:

| Bug | Its test then shows |
|---|---|
| TR1 | A timer that is set again after a leap fires at second 35, for 30. Across two leaps it fires at 32, for 40 |
| TR2 | A lease ends at second 400, for 427 |
| TR3 | A timer for a date fires at second 30, for 20 |

## Left as it is

The mailbox server [gives NATS its listener](../../mailbox/mailserver/port.go) through a private field, as it did before `cb00b65`. That is what limits strangers on its port.
NATS's only public way is a relay in front, which every letter would cross. A version without the field makes the server refuse to start.
