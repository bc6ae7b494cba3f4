# Bugs

| what | how it was found | regression test |
|---|---|---|
| A new shard's folder was never synced into its parent, so a power cut could take the whole folder, with claims and writes that had been acknowledged. | the first run of a test that drops unsynced data | `diskstore.TestANewFolderIsSyncedIntoItsParents` |
| A gateway short of CPU time spent it all on 429s, and its goodput fell to a quarter ([gateway.md](gateway.md)). | `mayfly bench --scenario overload` on few cores | `gateway.TestSheddingThatBuysNothingIsUndone` (the governor only; the collapse needs the benchmark) |
| Under overload the governor narrowed the gate until batches were small, and lost over a third of the throughput ([gateway.md](gateway.md)). | `mayfly bench --scenario overload` on three cores | `gateway.TestSheddingThatBuysNothingIsUndone` |
| Duplicate launches ratcheted a crew's retirement times forward, until workers were retired seconds after they started. | the keeper's fake platform | `keeper.TestDuplicatesCauseNoChurn` |
| `/readyz` answered 200 before any route served, if the routes were created between its listing of them and its lookups. | a new cluster was "ready" in 1.1 s, against the usual 2.6 | `admin.TestRoutesCreatedDuringTheCheckMustServeToo` |
| A zombie follower believed a heartbeat's commit index, which its successor's acknowledgments had earned. Raft panicked if the zombie's log was shorter, and would have taken the wrong entries for committed if it differed. | simulator, 21 of the first 1,000 seeds | `sim.TestStory/zombie_hears_its_successor's_commit` |
| A damaged table that its owner had no reason to read, and that no peer had yet copied, stopped every rejoin for good. A copier now tells the owner, who repairs it or rebuilds its record. | simulator, 5 seeds in 7,336 | `sim.TestStory/unread_table_is_damaged` |
| A leader that heard three clocks of five took their median, so two fast clocks dragged logged time a week ahead. | simulator, 1 seed in 7,761 | `node.TestGroupTime` |
| A leader whose machine had been frozen stamped entries with the time of the freeze, because its monotonic clock had stood still and old readings looked fresh. The first fix missed a wall clock that was set back meanwhile. | simulator; the second case in 1 seed of 72,943 | `node.TestAFrozenMachineAsksTheTimeAgain` |
| An echo meant for another worker of the same node could make a stale clock reading pass for fresh. | simulator, 1 seed in 15,205 | `node.TestAnEchoForAnotherWorkerIsNotFresh` |
| A shared worker whose bid for one node lost to a dead worker's late bid waited its turn to be mended, while that node's route was down for over 5 s. | simulator, 2 of the first 1,000 seeds | `keeper.TestNodeLostToADeadWorkersBidIsMendedAtOnce` |
| Workers that started late, only to lose their bids, each restarted the keeper's back-off, and kept a route down for over 5 s. | simulator, 3 seeds in 17,280 | `keeper.TestStragglersHoldUpNoLaunch` |
| A lost launch cost a route that was down almost 3 s, which left too little of the 5. | simulator, with the limit lowered to 3.3 s | `keeper.TestLostLaunchIsSoonRepeated` |
| Successors whose predecessor had died waited over 2 s for each other to hand over. | simulator, with the limit lowered to 3.3 s | `keeper.TestSuccessorsDoNotWaitForEachOther` |
| Couriers repeated every waiting call each 400 ms. Once the mailbox servers were seconds behind, the repeats alone kept them so, and routes stayed down for over a minute after a storm ([failover.md](failover.md)). | `mayfly chaos --routes 200 --faults storm` on a starved machine | `courier.TestCallsThatMayBeQueuedAreNotRepeated` |
| A keeper back from a partition began to listen only after its 3 s of waiting. One late report from a dead worker then kept a route down for over 5 s. | simulator, 1 of the first 1,000 seeds | `keeper.TestAKeeperListensDuringItsHomecoming` |
| With three nodes of five up, one slow clock made every stamp as late as itself, so holds made meanwhile expired early. | simulator; the check was eased, and restored in review | `node.TestGroupTime`; simulator: *logged time* |
| A frozen machine whose wall clock was set back by the length of the freeze stamped new requests with the old time. | review | `node.TestAFrozenMachineAsksTheTimeAgain` |
| A keeper stayed away for 3 s after a partition had healed, and routes with dead workers missed the 5 s. | simulator, 6 seeds in 8,000 | `keeper.TestKeeperIsSoonBackAfterAPartition` |
| A long log in short pages took over 3 s to load, and a crowd of large writes then kept a small one out. | simulator, 1 seed in 8,000, once both outlasted the healing again | simulator: *liveness* |
| Appends that had come early could carry a follower's log just past what one store write holds, and a rewrite or a rejoin from it would have panicked. | review; by arithmetic, never seen | `replica.TestEarlyAppendsAreLetInWithinBounds` |
| On a store that gives one item a page, listing a partition took longer than a worker lived. Each successor began again, so a follower never caught up. | simulator, 1 seed in 19,427 | `rsm.TestShortPagesDoNotMakeAListingLong` |
| On a busy machine a DynamoDB call could fail with its answer half read. The AWS SDK closed the request's body before net/http had looked for its end, and net/http hung up. No answer was wrong. | `dynamo.TestReadsAreWholeWhileChangesMoveToRows`, once, under load | `dynamo.TestAnAnswerMayBeginBeforeItsRequestIsKnownToBeSent` |
| A shared worker that had lost one of its bids did not answer its own late duplicates, taking their letters for its own. Each then waited 2.25 s to make the same lost bid, and meanwhile the keeper counted the node as about to be claimed. Two or three in a row kept a group that needed the node down for over 5 s. | simulator, 2 seeds in 2 million | `worker.TestALateDuplicateDoesNotWaitForANodeThatItsTwinLost` |
| In a long backlog, each command's fetches evicted those of the commands before it, so a new leader applied one command a store round trip and took over 5 s to answer. | the simulator: 20 of 2.1 million seeds, with a crowd of large writes and a tiny cache | `rsm.TestABacklogIsNotAppliedOneFetchAtATime` |
| A keeper that was cut off together with a mailbox server took every worker for dead, and started 3,400 for a fleet of 1,000 ([scale.md](scale.md)). | a partition of 18 machines under load | `keeper.TestKeeperInTroubleEvictsNobody` |
| The generator queued calls behind its dials to a destroyed gateway, and gave 391 up. | a gateway's machine destroyed under load | `TestOnlyADeadPortIsLeftOut`. The test that simulated the hung dials went in `1d51298` |
| A failover to an asynchronous PostgreSQL standby lost 329 acknowledged holds, in silence ([standbys.md](standbys.md)). | an outside review | `e2e.TestAnAsynchronousStandbyStopsBookingsAndItsFailoverLosesNone` |
| With a synchronous standby, a commit whose wait was cut short was acknowledged or read, and an old primary went on answering reads. | reasoning, and then the tests | `postgres.TestAWaitForTheStandbyThatIsCutShortIsNoAcknowledgment`, `TestAnOldPrimaryAnswersNothing` |
| Once DynamoDB had throttled a node, its writer copied the same rows for ever, and the route stayed down ([dynamodb.md](dynamodb.md#throttling)). | an outside review | `dynamo.TestAHeavyHeadGetsLighterThoughEveryOtherCallFails`, `e2e.TestARouteGetsThroughABurstThatDynamoDBThrottles` |
| The AWS template opened ports from 7000, where `up` uses 12000. Its functions lived 15 minutes for 10. | an outside review, by reading | `deploy.TestTheTemplateOpensThePortsThatUpUsesAndNoOthers`, `TestTheTemplatesFunctionSuitsTheDefaults` |
| No test noticed a change to the filter's hash, the log's layout, a receipt's key or a mailed name ([formats.md](formats.md)). | an outside review, by planting them | every `TestFormat…`; `e2e.TestOldDataFoldersGiveTheirOldAnswers` |
| `bench`, `chaos` and `check` passed runs whose generator had dropped calls, whose writes went unanswered or whose log was trimmed ([load-generator.md](load-generator.md)). | a review, with an outside generator | `bench.TestAgainstACluster/honesty`, `check.TestMissingEvidenceIsNeverKept`, `chaos.TestTheVerdictClaimsOnlyWhatWasTested` |
| On a store with a median of 400 ms no election ever finished ([slow-store.md](slow-store.md)). | an outside review | `sim.TestASlowStoreStillElects`, `TestASlowStoreOutlastsItsWorkers` |
| A leader that could not reach three peers' shards answered no read, and a worker with a dead link to a healthy shard was never moved ([lasting-faults.md](lasting-faults.md)). | an outside review | `sim.TestFaultsThatStay` |
| Beside a zombie, a courier mailed 50 bookings 36,000 times in 2 s. | an outside review | `sim.TestAZombieStartsNoStormOfMail`, `courier.TestAZombiesWordMovesOnlyTheOldestCall` |
| An idle leader whose shard had died could not read its newest tables, and never handed over. | simulator, with faults that stay: 4 seeds in 4,000 | simulator: *liveness* |
| A leader that could not commit kept a follower from the majority that could. A machine without mail was given every replacement. A gateway that reached only the followers got no answer. | reasoning, and the simulator with faults that stay | `sim.TestFaultsThatStay` |
| A candidate that heard nobody kept putting off the campaign of the only node that could win. | simulator, with faults that stay: 1 seed in 30,000 | `sim.TestADeafCandidateHoldsUpNobody` |
| After a partition healed, the detour of those still reconnecting left a process with a dead link to the secondary deaf for up to 6 s at a time. | 156 machines; traced on 17 loopback addresses | `natsbox.TestDetourLeavesNobodyDeaf` |
| With most of its shards empty, a route or a whole cluster started again from nothing, and sold a seat twice ([losses.md](losses.md)). | an outside review | `e2e.TestAClusterWithoutItsDisksWaitsForThem`, `sim.TestStory/majority_unmounted` |
| One flipped bit ended a Pebble shard at every start, and after a restart every route waited for the catalog, which waited for that shard. | an outside review | `e2e.TestADamagedShardRefills`, `e2e.TestRoutesDoWithoutTheCatalogsShards` |
| A missing blob file made Pebble panic at the first read of it, though damage was being reported and not fatal. | the first run of a test that damages every file | `diskstore.TestDamageToEveryFile` |
| Deleting the files in a running shard's folder went unnoticed, and it confirmed writes into files that no longer had names. | an outside check | `diskstore.TestAStoreWhoseFilesAreDeletedStops` |
| Each attempt to open a damaged store wrote to it. | the first run of the test | `e2e.TestARoutesOnlyRecordIsNeverSetAside` |
| A backup that was tested beside production, on the same NATS, made production give seats twice ([identity.md](identity.md)). | a test from outside, following the runbook | `e2e.TestTwoClustersOnOneNATSNeverHearEachOther` |
| Two `--store` URLs in the wrong order gave "Ready" and an empty ledger. | the same | `e2e.TestPostgreSQLURLsInAnotherOrderAreRefused` |
| A backup of 12 shards was started as 8, and most routes never served. | the same | `e2e.TestABackupHasTheShapeAndAllThatWasSavedBeforeItBegan` |
| `/healthz` said 200 while an idle route had lost most of its shards, if they were not the catalog's ([health.md](health.md)). | reading the code | `e2e.TestHealthSeesAnIdleRouteLoseItsShards` |
| Calls with no body took any JSON, so a refund that named one seat freed them all. The admin port took repeated and miscased members, and trailing data. | a review from outside | `TestNoCallTakesWhatItWouldIgnore`, in `gateway` and `admin` |
| The Go client said that a write had not taken effect when it was a repeat that reached no gateway, or got a 410 after the gateway's own repeat. It also took the answer to a redirect's GET for the write's. | a review from outside; the last by reading | `client.TestWhatIsUndecided` and the three after it |
| Strangers could hold a control port's memory without end, and stop a gateway by resetting HTTP/2 streams ([strangers.md](strangers.md)). | a review from outside | `e2e.TestEveryPortLimitsStrangers`, `gateway.TestRapidResetGetsAFixedShareOfTheGateway` |
| HTTP/2 trailers that crossed the refusal of their stream ended the whole connection. | `h2.TestStandardClient` failed 5 runs of 25 on a busy machine, and none of 60 after | `h2.TestTrailersOfARefusedStreamAreDropped` |
| A courier began its search for a relay anew at each term, and beside a shard that kept restarting it never finished. | simulator, with faults that stay: about 1 seed in 10,000 | `courier.TestCallsAreRelayedWhileOnlyTheLeaderIsOutOfReach` |
| A successor that started beside a worker with a dead link had to find that link for itself, which took the route past 5 s. | simulator, with faults that stay: 1 seed | `keeper.TestASuccessorBesideADeadLinkIsMovedToo` |
| A cold leader repeated every slow read at every peer, which filled its bandwidth and stalled its log. It handed over to a colder one, and the route stayed down ([cold-leader.md](cold-leader.md)). | an outside review | `sim.TestAColdLeaderKeepsSelling` |
| With a small cache, a replay fetched the same blocks over and over. | that story | `rsm.TestAReplayFetchesNothingOverAndOver` |
| Flushes pushed indexes out of the cache, so new holds were refused with the old calls. Never on the main branch. | that story | `lsm.TestNoBlockPushesOutAnIndex` |
| A long read of the history was refused for its own fetches, for ever. Never on the main branch. | the simulator, within 150 seeds | `rsm.TestACallThatIsAloneIsNeverRefused` |
| About 100,000 retired scopes outgrew the manifest, and every leader panicked ([growth.md](growth.md)). | an outside review | `rsm.TestTheManifestDoesNotGrowWithRetirements` |
| A leader that only one follower heard could not tell the time, so it logged nothing, saw no commit stall, and stayed. | simulator, with faults that stay: 1 seed in 35,000 | `sim.TestFaultsThatStay` |
| A leader whose shard had died handed over to the one node on a slow shard, which took seconds to load the state. | simulator, with faults that stay: 1 seed | `sim.TestLeadershipDoesNotGoToASlowShard` |
| The move of a worker with a dead link waited behind the back-off of moves that had helped, or behind late launches that could claim nothing. | simulator, with faults that stay: 2 seeds | `sim.TestMovesThatHelpDelayNoOther`, `keeper.TestAStragglerHoldsUpNoMove` |
| A zombie that lacked an entry which its successor had acknowledged rejected every probe for it, and the leader answered each rejection with another probe. With two zombies the mail doubled with each round trip. | simulator, with the nemesis: 1 seed in 30,000 | `sim.TestBound`, mail for two zombies |
| Two machines that were listed in different orders both ran one shard, and acknowledged writes were lost ([slips.md](slips.md)). | an independent check | `e2e.TestTwoMachinesThatAreAddedNeverRunOneShard` |
| A trial took over those of the original's databases whose URLs had not been changed. | that check | `e2e.TestATrialIsRefusedEachOfTheOriginalsDatabases` |
| A lagging standby was served once promoted, if another was synchronous. | that check | `postgres.TestAStandbyThatWasNotWaitedForIsRefusedThoughItHasTheNote` |
| Old disks undid all that came after an accepted loss. | that check | `e2e.TestOldDisksDoNotUndoWhatCameAfterAnAcceptedLoss` |
| Accepting the catalog's loss while other shards were down stranded intact routes. | that check | `e2e.TestTheCatalogsLossIsNotAcceptedWhileAShardIsDown` |
| A backup of missing disks was called whole, and `up` founded a new cluster in a backup's folder. | that check | `e2e.TestABackupOfMissingDisksIsNotCalledWhole` |
| `mayfly upgrade` returned before its snapshots were stored. | that check | `e2e.TestAnUpgradeReturnsOnceItsSnapshotsAreStored` |
| The workers of a forgotten group answered for the group that was given its number. | reading the code | `worker.TestWorkersDoNotAnswerForAnotherGroupOfTheirNumber` |
| A leader whose disk filled while its state was full had nothing to log, so it saw no stall and stayed for good. | simulator, with faults that stay: 2 seeds in 326,000 | `sim.TestALeaderWhoseDiskIsTooFullToFlushHandsOver` |
| A leader on a slow shard took over 5 s to replay the log, beside followers ten times as fast. A shard that kept restarting had it elected again and again, to begin again each time. | simulator, with faults that stay: 3 seeds in a million | `sim.TestALongReplayIsNotLeftToASlowShard`, `TestABusyLeaderOnASlowShardIsNotElectedAgain` |
| A leader that had a majority only with a shard that kept restarting was elected again after each rejoin. Its announcement then made the courier give up its relay. | simulator, with faults that stay: 1 seed in 326,000 | `sim.TestALeaderThatGetsNowhereIsNotElectedAgain`, `courier.TestCallsAreRelayedWhileOnlyTheLeaderIsOutOfReach` |
| A candidate that could not read its voters' records stood again before they did, for ever. | simulator, with faults that stay: 1 seed in 326,000 | `sim.TestACandidateThatCannotConfirmItsVotesHoldsUpNobody` |
| A worker with a dead link was moved to the same machine, if no known launcher had started it, or if an earlier outage had marked every machine. | simulator, with faults that stay: 4 seeds in a million | `keeper.TestAWorkerOfNoKnownLauncherIsMovedToAnotherMachine`, `TestAWorkerIsMovedThoughEveryMachineHasHadADeadLink` |
| A report that came seconds after its worker's death held the slot for 2.5 s more. | simulator: 2 seeds in 326,000 | `keeper.TestALateReportKeepsNoDeadWorkerAlive`, `TestALateReportOfAnUnknownWorkerHoldsNoSlotForLong` |
| Two slots swapped two machines without mail for ever, since each remembered only the last that had failed it. | simulator, with faults that stay: 2 seeds in a million | `keeper.TestASlotTriesEachMachineInTurn` |
| A dead worker's report was believed for 2.5 s if the one before it had been late too. | simulator: 2 seeds in a million | `keeper.TestAReportThatEndsASilenceIsNotTrustedForLong` |
| Duplicate successors waited for each other to hand over a node that neither had, if one of them ran some other node. | simulator: 2 seeds in a million | `keeper.TestSuccessorsDoNotWaitForEachOthersLastNode` |
| A leader whose shard only it could reach stayed, though the followers that it needed could not copy its snapshot. | simulator, with faults that stay: 1 seed in a million | `sim.TestALeaderWhoseSnapshotNobodyCanCopyResigns` |
| The followers of a leader that had resigned spent 350 ms testing it, which took a route with three faults past 5 s. | simulator, with faults that stay: 1 seed in a million | `sim.TestFollowersOfALeaderThatResignsDoNotTestIt` |
| A leader that reached no majority stayed, because delayed answers to an earlier term kept arriving from the nodes that it lacked. | simulator, with faults that stay: 1 seed in 1.2 million | `sim.TestAnswersFromAnEarlierTermKeepNoLeader` |
| A worker that retired while its dead link was still in doubt had its successor started on the same machine. | simulator, with faults that stay: 2 seeds in 1.2 million | `keeper.TestASuccessorAvoidsALinkThatIsStillInDoubt` |
| A worker with a dead link was never moved if a younger one had won some of its nodes. | simulator, with faults that stay: 1 seed in 1.6 million | `keeper.TestAWorkerIsMovedThoughAYoungerHasSomeOfItsNodes` |
| A deposed leader told the retry of an acknowledged write that it had panicked and changed nothing ([answers.md](answers.md)). | review | `sim.TestStory/deposed_leader_fails_an_acknowledged_write` |
| A machine that decoded its command in place changed the log, so a retry was refused and the next leader stopped ([answers.md](answers.md)). | review | `rsm.TestAMachineMayChangeItsInput` |
