# The witnesses' core: what is built, and what is left

[The rule](marks.md) was built in stages, each of which is a commit that can be measured by itself.

| stage | what it changes |
|---|---|
| An honest delay | A call takes effect when its injected delay ends. Counts and steps are delayed too. A shard's calls at its start, and its background scans, are not. |
| Marks in commits | The step's own commit is gone from a shard's own disk, and so is its spacing of 4 to 100 ms. Other machines are still told 0.125 ms apart for each shard, since unspaced steps cost the prototype six cores on 160 machines. A lone machine has no spacing. |
| The core | [`internal/rollback`](../../internal/rollback) replaces the looks, glances, canvasses, petitions, polls, the stepper's telling and the shard's turnstiles. They share one question and one answer, with tags. The loop hands it a demand once a turn, so a call costs it two comparisons. |
| Panels | Six machines prove a disk whole. `quorum.Suffice` decides every witness set of a rejoin. `mayfly safe-to stop` counts the panel. |
| PostgreSQL's rows | Each transaction stores its own step. With the server 50 ms away, behind a proxy that delays, the median hold takes 60 ms in each of three runs. In 0.3.0 it took 173, 170 and 169. |

**It is no smaller.** The witnesses had 5,890 lines, and have about 7,000, of which 2,100 are the core. The design expected 1,500 in place of 3,425. Every wait and corner of the four rounds was kept, each has a test, and two deletions below are not done.

## What a tester found

It was merged a round after it was built. A model tester found four faults in twenty minutes: [YF1 to YF3](../bugs/yf1-a-minority-stopped-a-shard.md), and [YF4](../bugs/yf4-a-database-overtook-its-witnesses.md). All are fixed.
Marks in commits are unsafe without the core's tags. [Two corners](two-prices.md) differ from 0.3.0, by proof.

## Choices

- **A census returns the highest and the lowest mark that any machine has kept.** All of them would not fit a datagram. The highest shows a shard that has gone back, and the lowest is named in the next census, so the laggards drain. A lost mark between the two is found a round or more later.
- **The disk's tags are keys.** Values would pin log files, and could rot unread.
- **A tag must be on the disk.** The first plan kept tags only in memory. But calls take effect while an absence is being accounted for, so a resumed disk steps past its witnesses, restarts, and would be proved whole.
- **Two streaks.** A proof that can spare one machine adds to the streak whose records speak in pairs, so six machines keep the margin that five have. Two dead shards leave a quorum with one record, which only a proof that can spare two may vouch for. A database never gets that, since it can lose rows that no mark shows.
- **A proof ends only the wait for silent seeds.** A machine that is up and joining, or the last keeper's, is waited for as before.
- **A proof may come after the start.** Machines boot minutes apart, and only seeds are waited for. To wait for a proof would stop routes that have nothing on the dead machine. A late machine may by then have taken the shard's history in place of its own, so it notes whether the two agreed. A second power cut before that proof ends the streak.
- **A shard that still seeks a proof says so,** by storing a streak of one boot. Rejoins read only a stored streak again. At first they read every shard's each second, which broke the limit of `sim.TestNodesThatWaitForAWorkerReadSeldom`. If the disk has no room for that streak, a late proof helps only the next worker.
- **Deputies save marks while their own `up` hangs.** Otherwise three hung `up`s of six would stop writes that go on today.

## PostgreSQL

Transactions commit in any order, and a witness holds one mark for each shard.

| option | verdict |
|---|---|
| One row, which every transaction raises | Its lock is held through the commit. `pgbench` had 21 ms in place of 2. |
| A row for each connection, and a mark that has them all | Every message, slot and history would carry a vector. Their sum can hide a loss. |
| A second transaction behind the write, numbered by the log's position | One round trip, but two syncs, and a read needs a position too. |
| **The shard numbers each transaction, which stores that in one of 128 rows** | Chosen. The database is at the last step up to which it has them all, so a mark stays one number. |

An answer also waits for the transactions that began before its own. One that fails leaves a hole, which a further row makes up for. A read waits for all that have begun.
The step's read used to notice a database that had gone back under its boot. Now each transaction checks the rows of those that may have been the last, and changes nothing if one is missing.

## After a power cut

Six machines in namespaces on four cores lose power, and five return. The target is a write on every route within 5 s. Each row adds to the one before, and each figure is one run.

| change | seconds | why |
|---|---|---|
| As merged | 8.2, 8.4 | |
| A start waits once for a silent machine | 6.5 | Three polls for the instance gave a dead seed a second each, and each disk's judgment one more. Those after the first now give it 100 ms. |
| A refusal starts that grace too, and a new keeper asks its launchers after 1 s | 5.1, 4.7, 5.1 | The first disk to be judged met only machines that were joining, and waited its whole second. The routes' keeper launched a worker on the dead machine, which cost 1.5 s. |
| A small cluster's machines all ask each other at once | 4.3 to 5.2, six runs | A dead machine that is no seed had been found only by the seed that draws. |
| A rejoin first reads the streaks after 0.1 s, not 0.3 | 4.4, 4.9, 4.8 | It counts twice, for the catalog and then the route. |
| The keeper asks after 0.3 s | **4.2 to 4.8**, with each machine dead once | At 1 s and at 0.6 the catalog's own launch still went to the dead one at times. |

**There is no margin.** Nine later runs, after the keeper had changed too, took 4.0, 4.0, 4.2, 4.2, 4.5, 4.6, 4.9, 5.0 and 5.2 s. One of 4.9 had no single stall, but launches that came 0.3 s apart.

A silent machine used to have about four seconds in which to speak, and now has 1.3. No promise rested on the rest: a disk that is not proved whole still waits for every seed.
What is left is a second for the silent machine, a second in which a new keeper listens for workers, and two cold starts, rejoins and elections in a row.

**Above 64 machines a power cut still needs every shard.** A panel that any minority leaves whole has half of the cluster, and each entry and proof would name them all.

## 160 machines

The target is a write p99 of 30 ms on 17 cores, at 2,000 writes a second. 0.3.0 had 40 ms on 17.3, with a delay that hid the witnesses. These are single valid runs on 32 cores, and the later ones have other savings of the same hour.

| change | p50 | p99 | cores | of which `up` |
|---|--:|--:|--:|--:|
| As merged | 27.0 | 41.5 | 18.3 | 6.25 |
| A shard asks just before each census, and glances only when it asks | 22.9 | 36.6 | 17.6 | 5.95 |
| The same, with censuses 14 ms apart in place of 20 | 20.1 | 30.5 | 18.9 | 6.58 |
| 10 ms apart | 18.8 | 28.9 | 19.8 | 7.13 |
| 10 ms apart, and saves 8 ms apart in place of 4 | 20.0 | 31.1 | 19.3 | 6.66 |

**No setting met both.** We chose the tail: censuses are 12 ms apart, with one petition and one glance for each, where the runs above had up to two. That very build has not been timed.
In a profile of 30 machines, about half of `up`'s time was the scheduler and its monitor, waking for single datagrams. A thread that blocks in the socket would save some of that on the seeds, and was not tried.

## Left

| what | why it matters | how |
|---|---|---|
| The witness's own process | A38 and TT6 stay, and so do `deputy.go`, `notes.go` and `direct.go`. | Move the `Mirror`, but for its judge, to a child of `up` that owns the base port's UDP. Counts must first travel without `up`. It is one more process on each of 1,000 machines, and one more port in every firewall. `direct.go`'s refusals would stay, since only `up` knows that a machine has been replaced (TT3). Not begun: it needs a round with a tester of its own. |
| Counts in marks | `relay.go` and `trail.go` stay, and each count is an HTTP call of the circle. | A standing already has the count. A machine would take it as it takes the mark, and ask for the history only when the run or its shape is new. The lease would rest on a saved answer. But tags do not replace `trail.go`: a busy shard knows a minute or two of them, and a trail an hour. |
| A store that marks nothing | Only tests have one. It keeps `Tally.Take` and a bid for each step alive. | Give the tests' volumes the marks of `rows_test.go`. That saves some 30 lines, and changes the staging of most tests here. |
| A stand-in owes the real disk's panel nothing | It cannot know that panel. If the machines have changed meanwhile, fewer of them than W may have saved its run. They all hear of its counts. | Have the verdict carry the panel. |

## Tests that were rewritten

- Thirty-seven tests of `witness` are in `rollback` under the same names, with the same faults, in simulated time: all of `lookout_test.go`, `pace_test.go`, `silent_test.go` and `questions_test.go`, and those of `absence_test.go`, `census_test.go`, `corners_test.go` and `large_test.go` that depend on a wait. The three of `shard/tally` are there too.
  `TestNoAnswerShowsAWriteThatCouldBeLostUnseen` lost its panel to `rollback.TestSeeds`, and gained a store that marks its commits.
- `witness.TestACanvassClearsCallsOnlyIfNobodyKnowsBetter` is covered by `rollback.TestACriticalCallWaitsForEveryMachine`, since one check now withholds every grant. Its guard went with it.
- `witness.TestAPollWaitsForAMachineThatItCanReach`, `witness.TestARelayAddsWhatItKnows` and `shard.TestAnOrdinaryCallWaitsForACensusThatBeganAfterIt` are cases of `rollback.TestAllButABystanderGoBackWithTheirMemoryAndTheirClocks`.
- `witness.TestNoWriteIsConfirmedUntilItsStepIsSaved` runs on five machines and on six, each with one save too few.
- `rollback.TestAnAbsenceCountsAsARestartUnlessEveryWitnessAnswers` keeps its limits where another machine has not run on, and bears one more silent machine otherwise.
- `witness.TestAMachineGoesBackWithItsMemoryAndItsClocks` and `TestALargeClustersShardGoesBackWithItsMemoryAndItsClocks` try two calls, each for up to 3,000 turns, where they tried 100 and 10 for one look.
- `witness.TestACensusHearsABystanderAtItsUsualPace`, `TestABystanderKnowsOfTheStepsInACensus`, `TestAnySeedThatKeepsItsFolderKnowsOfTheLastStep`, `TestTheLongestHistoryFitsADatagram` and `TestAShardThatWasAbsentEndsItsBootAndKeepsItsStreak` are staged through the new messages.
- `sim.TestDisksThatAreProvedWholeLateGoOn` has its shards store that streak of one boot.
- `witness.TestAnUpgradeIsRepeatedAfterTheWayBack` gives the folder the card that the old restore writes, and has two cases that must still be refused.
- `witness.TestWhatANewSeedInherits` also expects the note that a history is inherited.
- `witness.TestASlowDatabaseCostsAWriteOnlyOneRoundTrip` and `TestAShardWithNoRoomForAStepAnswersReads` run on a store that marks its transactions.
- `shard.TestAnAnswerWaitsUntilItsCallIsCleared` lost the case of nobody to ask to `rollback.TestAShardThatHasNobodyToAskAnswersAtOnce`.
- `shard.TestDelaysKeepTheirPercentiles` and `TestSerialWritesWaitAndShareTheNextDelay` checked where in its delay a call took effect. `TestACallTakesEffectOnlyWhenItsDelayHasEnded` does now.
