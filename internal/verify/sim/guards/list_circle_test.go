package guards

// The guards of what a machine does in place of calling every other all the time.
var circleGuards = []guard{
	{
		name:    "small-clusters-circle-is-every-machine",
		test:    test{"internal/daemon/circle", "TestASmallClustersCircleIsEveryMachine"},
		symptom: `its circle has`,
	},
	{
		name:    "seats-are-of-three-kinds",
		test:    test{"internal/daemon/witness", "TestALargeClustersShardGoesBackWithItsMemoryAndItsClocks"},
		symptom: `an old disk serves`,
	},
	{
		name:    "glance-needs-every-seat",
		test:    test{"internal/daemon/witness", "TestALargeClustersShardGoesBackWithItsMemoryAndItsClocks"},
		symptom: `an old disk serves`,
	},
	{
		name:    "glance-that-falls-short-calls-for-whole-look",
		test:    test{"internal/rollback", "TestAGlanceThatFallsShortHasTheWholeCircleAsked"},
		symptom: `an old disk serves`,
	},
	{
		name:    "leap-has-every-machine-asked",
		test:    test{"internal/daemon/witness", "TestALargeClustersShardGoesBackWithItsMemoryAndItsClocks"},
		symptom: `an old disk serves`,
	},
	{
		name:    "lapsed-lease-has-every-machine-asked",
		test:    test{"internal/daemon/witness", "TestAShardWhoseClocksShowThePauseAsksEveryMachine"},
		symptom: `an old disk serves`,
	},
	{
		name:    "answer-settles-no-later-question",
		test:    test{"internal/rollback", "TestAnAnswerClearsNoCallThatCameAfterItsQuestion"},
		symptom: `an old disk serves`,
	},
	{
		name:    "machine-whose-datagrams-are-late-is-called",
		test:    test{"internal/daemon/witness", "TestAMachineGoesBackWithItsMemoryAndItsClocks/with all but one, whose firewall drops datagrams"},
		symptom: `an old disk serves until its next count`,
	},
	{
		name:    "large-clusters-critical-calls-are-screened",
		test:    test{"internal/rollback", "TestACriticalCallWaitsForEveryMachine"},
		symptom: `an old disk serves`,
	},
	{
		name:    "canvass-asks-every-machine",
		test:    test{"internal/rollback", "TestACriticalCallWaitsForEveryMachine"},
		symptom: `an old disk serves`,
	},
	{
		name:    "canvass-gives-each-machine-its-time",
		test:    test{"internal/rollback", "TestACriticalCallWaitsForEveryMachine"},
		symptom: `an old disk serves`,
	},
	{
		name:    "canvass-repeats-question-that-may-be-lost",
		test:    test{"internal/rollback", "TestACriticalCallWaitsForEveryMachine"},
		symptom: `an old disk serves: the first datagram is lost`,
	},
	{
		name:    "canvass-waits-for-machine-that-was-late",
		test:    test{"internal/rollback", "TestACriticalCallWaitsForAMachineWithASlowLink"},
		symptom: `an old disk serves`,
	},
	{
		name:    "claim-waits-for-every-machine",
		test:    test{"internal/shard", "TestWhichCallsWaitForEveryMachine"},
		symptom: `a claim: that call 0 waits is false`,
	},
	{
		name:    "critical-call-waits-for-every-machine",
		test:    test{"internal/shard", "TestWhichCallsWaitForEveryMachine"},
		symptom: `a critical call: that call 0 waits is false`,
	},
	{
		name:    "caller-whose-clock-has-leapt-waits-for-every-machine",
		test:    test{"internal/shard", "TestWhichCallsWaitForEveryMachine"},
		symptom: `was paused: that call 1 waits is false`,
	},
	{
		name:    "later-calls-of-such-caller-wait-too",
		test:    test{"internal/shard", "TestWhichCallsWaitForEveryMachine"},
		symptom: `was paused: that call 2 waits is false`,
	},
	{
		name:    "vote-is-critical",
		test:    test{"internal/verify/sim", "TestOnlyVotesAndARejoinsReadsAreCritical"},
		symptom: `an election has 0 critical writes`,
	},
	{
		name:    "rejoins-reads-are-critical",
		test:    test{"internal/verify/sim", "TestOnlyVotesAndARejoinsReadsAreCritical"},
		symptom: `a rejoin has 0 critical reads`,
	},
	{
		name:    "pause-that-clocks-show-has-every-machine-asked",
		test:    test{"internal/daemon/witness", "TestAShardWhoseClocksShowThePauseAsksEveryMachine"},
		symptom: `its lease holds: an old disk serves`,
	},
	{
		name:    "calls-do-not-add-to-overload",
		test:    test{"internal/rollback", "TestALookoutAsksNoMoreOnceEveryAnswerIsLate"},
		symptom: `questions a second, and makes \d+ calls`,
	},
	{
		name:    "critical-calls-are-screened-though-circle-has-every-machine",
		test:    test{"internal/rollback", "TestACriticalCallWaitsForEveryMachineOfACircleThatHasThemAll"},
		symptom: `an old disk serves`,
	},
	{
		name:    "answer-to-shards-other-life-is-ignored",
		test:    test{"internal/rollback", "TestAnAnswerFromBeforeAShardWentBackClearsNoCall"},
		symptom: `an old disk serves`,
	},
	{
		name:    "small-clusters-silent-machine-is-called",
		test:    test{"internal/rollback", "TestASmallClustersShardCallsAMachineThatHasBeenSilent"},
		symptom: `an old disk serves`,
	},
	{
		name:    "bystander-tries-next-chief-at-once",
		test:    test{"internal/daemon/witness", "TestABystanderDoesWithoutSomeChiefs"},
		symptom: `and the chiefs at`,
	},
	{
		name:    "dead-machines-do-not-clog-datagrams",
		test:    test{"internal/base/datagram", "TestAFullSocketLosesNoQuestionAndNoAnswer"},
		symptom: `the answers are \["before"\]`,
	},
	{
		name:    "bystander-fetches-counts",
		test:    test{"internal/daemon/witness", "TestABystanderKnowsThatALargeClustersDisksAreBehind"},
		symptom: `an old disk's record passes for intact`,
	},
	{
		name:    "bystander-that-knows-better-objects",
		test:    test{"internal/daemon/witness", "TestABystanderKnowsThatALargeClustersDisksAreBehind"},
		symptom: `the shard goes on, with <nil>`,
	},
	{
		name:    "chief-refuses-count-that-bystander-has-objected-to",
		test:    test{"internal/daemon/witness", "TestABystanderKnowsThatALargeClustersDisksAreBehind"},
		symptom: `the shard goes on, with <nil>`,
	},
	{
		name:    "disk-is-judged-by-objections-too",
		test:    test{"internal/daemon/witness", "TestABystanderKnowsThatALargeClustersDisksAreBehind"},
		symptom: `an old disk's record passes for intact`,
	},
	{
		name:    "chief-that-is-behind-sets-no-bystander-back",
		test:    test{"internal/daemon/witness", "TestAChiefThatLagsStopsNoShardAndSetsNobodyBack"},
		symptom: `a bystander is back at`,
	},
	{
		name:    "chief-passes-on-nothing-from-its-folder",
		test:    test{"internal/daemon/witness", "TestAChiefPassesOnNothingFromItsFolder"},
		symptom: `a bystander has heard of`,
	},
	{
		name:    "datagram-is-for-one-machine",
		test:    test{"internal/base/datagram", "TestAMachineAnswersNoQuestionForAnother"},
		symptom: `answered for another machine`,
	},
	{
		name:    "control-call-reaches-only-its-machine",
		test:    test{"internal/base/httpjson", "TestAMachineTakesNoCallForAnother"},
		symptom: `has carried out`,
	},
	{
		name:    "datagram-needs-links-key",
		test:    test{"internal/base/datagram", "TestAStrangerGetsNoAnswer"},
		symptom: `questions were taken`,
	},
	{
		name:    "hung-server-is-left-few-connections",
		test:    test{"internal/base/httpjson", "TestAHungServerIsLeftFewConnections"},
		symptom: `have piled up`,
		speed:   true,
	},
	{
		name:    "late-answers-bring-fewer-questions",
		test:    test{"internal/rollback", "TestLateAnswersBringFewQuestionsAndCalls"},
		symptom: `answers that take`,
		speed:   true,
	},
	{
		name:    "overload-lasts-while-late-chiefs-drop-questions",
		test:    test{"internal/rollback", "TestAnOverloadLastsWhileLateChiefsDropQuestions"},
		symptom: `as if all were well`,
		speed:   true,
	},
	{
		name:    "overload-gives-each-machine-its-time-after-repeat",
		test:    test{"internal/rollback", "TestAnOverloadHidesNoMachineWhoseQuestionIsLost"},
		symptom: `has passed without it`,
	},
	{
		name:    "late-answer-costs-no-connection",
		test:    test{"internal/base/httpjson", "TestLateAnswersCostNoConnection"},
		symptom: `late answers have cost`,
		speed:   true,
	},
	{
		name:    "polite-call-waits-for-late-answer",
		test:    test{"internal/base/httpjson", "TestAPoliteClientAsksNoMoreOfAServerThatOwesAnAnswer"},
		symptom: `calls have piled up`,
		speed:   true,
	},
	{
		name:    "call-that-waits-for-hung-server-tries-sentinel",
		test:    test{"internal/base/httpjson", "TestASentinelFromBeforeASnapshotHoldsUpNoCall"},
		symptom: `the server is back, and a call gets`,
	},
	{
		name:    "call-that-waits-for-verdict-asks-for-one",
		test:    test{"internal/node", "TestACallThatWaitsForAWordAsksForOne"},
		symptom: `the launcher is not asked`,
	},
	{
		name:    "launcher-that-has-rested-is-waited-for",
		test:    test{"internal/node", "TestOnTwoMachinesACallWaitsForALauncherThatHasRested"},
		symptom: `that it waits is false`,
	},
	{
		name:    "launcher-checks-its-clock-when-worker-asks",
		test:    test{"internal/platform/launcher", "TestALauncherChecksItsClockWhenAWorkerAsks"},
		symptom: `the launcher does not hear`,
	},
	{
		name:    "launcher-that-dozes-checks-its-clock-before-it-starts-worker",
		test:    test{"internal/platform/launcher", "TestALauncherThatDozesChecksItsClockBeforeALaunch"},
		symptom: `a launch gets <nil>`,
	},
	{
		name:    "launcher-with-workers-does-not-doze",
		test:    test{"internal/platform/launcher", "TestHowOftenALauncherChecksItsClockUnasked"},
		symptom: `with workers it checks every`,
	},
	{
		name:    "leap-is-checked-at-once",
		test:    test{"internal/platform/launcher", "TestALeapIsCheckedAtOnceAndSilenceChangesNothing"},
		symptom: `a leap waits for the next regular check`,
	},
	{
		name:    "canvass-calls-machine-that-gets-no-datagrams",
		test:    test{"internal/rollback", "TestACriticalCallWaitsForAMachineThatGetsNoDatagrams"},
		symptom: `an old disk serves`,
	},
	{
		name:    "critical-call-beyond-burst-waits-its-turn",
		test:    test{"internal/rollback", "TestCriticalCallsBeyondABurstWaitForTheNextCanvass"},
		symptom: `an old disk serves`,
	},
	{
		name:    "only-most-seeds-cut-machines-time-short",
		test:    test{"internal/rollback", "TestOnlyMostSeedsCutAMachinesTimeShort"},
		symptom: `an old disk serves`,
	},
	{
		name:    "large-clusters-calls-wait-for-census",
		test:    test{"internal/rollback", "TestAllButABystanderGoBackWithTheirMemoryAndTheirClocks/the taker asks it"},
		symptom: `an old disk serves`,
	},
	{
		name:    "only-census-that-finds-nothing-clears-calls",
		test:    test{"internal/rollback", "TestAllButABystanderGoBackWithTheirMemoryAndTheirClocks/the taker asks it"},
		symptom: `an old disk serves`,
	},
	{
		name:    "silent-taker-clears-no-call",
		test:    test{"internal/rollback", "TestAllButABystanderGoBackWithTheirMemoryAndTheirClocks/the taker has died"},
		symptom: `an old disk serves`,
	},
	{
		name:    "relay-adds-what-it-knows",
		test:    test{"internal/rollback", "TestAllButABystanderGoBackWithTheirMemoryAndTheirClocks/it is a relay"},
		symptom: `an old disk serves`,
	},
	{
		name:    "section-of-silent-relay-is-asked-all-the-same",
		test:    test{"internal/rollback", "TestAllButABystanderGoBackWithTheirMemoryAndTheirClocks/its relay has died"},
		symptom: `an old disk serves`,
	},
	{
		name:    "askers-pause-uses-up-no-machines-time",
		test:    test{"internal/rollback", "TestAnAskersPauseUsesUpNoMachinesTime"},
		symptom: `an old disk serves`,
	},
	{
		name:    "census-gives-each-machine-its-time",
		test:    test{"internal/rollback", "TestAllButABystanderGoBackWithTheirMemoryAndTheirClocks/it is just in time"},
		symptom: `an old disk serves`,
	},
	{
		name:    "census-calls-machine-that-gets-no-datagrams",
		test:    test{"internal/rollback", "TestAllButABystanderGoBackWithTheirMemoryAndTheirClocks/it gets no datagrams"},
		symptom: `an old disk serves`,
	},
	{
		name:    "census-repeats-summons-that-may-be-lost",
		test:    test{"internal/rollback", "TestAllButABystanderGoBackWithTheirMemoryAndTheirClocks/its first datagram is lost"},
		symptom: `an old disk serves`,
	},
	{
		name:    "folder-from-copy-fails-no-census",
		test:    test{"internal/daemon/witness", "TestWhatACensusFinds"},
		symptom: `in a trial's: it finds`,
	},
	{
		name:    "census-tells-of-later-run",
		test:    test{"internal/daemon/witness", "TestWhatACensusFinds"},
		symptom: `a later run: it finds`,
	},
	{
		name:    "machine-remembers-steps-of-census",
		test:    test{"internal/daemon/witness", "TestABystanderKnowsOfTheStepsInACensus"},
		symptom: `an old disk serves`,
	},
	{
		name:    "census-spreads-no-step-of-earlier-run",
		test:    test{"internal/daemon/witness", "TestAShardThatHasBeenReplacedPutsNoSuccessorBehind"},
		symptom: `its successor is behind`,
	},
	{
		name:    "deputy-that-knows-better-notes-no-count",
		test:    test{"internal/daemon/witness", "TestADeputyStopsAShardThatHasGoneBack"},
		symptom: `an old disk serves`,
	},
	{
		name:    "deputy-follows-only-shards-last-run",
		test:    test{"internal/daemon/witness", "TestWhichStepsADeputySaves"},
		symptom: `has been replaced`,
	},
	{
		name:    "up-that-wakes-hears-its-deputy",
		test:    test{"internal/daemon/witness", "TestAShardServesWhileEveryWitnessHangs/and they wake"},
		symptom: `passes for intact`,
	},
	{
		name:    "folder-remembers-what-its-deputy-witnessed",
		test:    test{"internal/daemon/witness", "TestWhichStepsADeputySaves"},
		symptom: `it has saved`,
	},
	{
		name:    "seed-inherits-nothing-from-shards-own-machine",
		test:    test{"internal/daemon/witness", "TestWhatANewSeedInherits"},
		symptom: `most agree: it inherits`,
	},
	{
		name:    "seed-inherits-only-from-most-seeds",
		test:    test{"internal/daemon/witness", "TestWhatANewSeedInherits"},
		symptom: `is informed: it inherits`,
	},
	{
		name:    "seed-inherits-nothing-that-seeds-dispute",
		test:    test{"internal/daemon/witness", "TestWhatANewSeedInherits"},
		symptom: `in a trial: it inherits`,
	},
	{
		name:    "launcher-without-its-up-needs-jurys-word",
		test:    test{"internal/daemon/timecheck", "TestALauncherWhoseUpHangsAsksTheOtherClocksItself"},
		symptom: `a wrong clock is vouched for`,
	},
	{
		name:    "machine-that-refuses-count-ends-deputies",
		test:    test{"internal/daemon/witness", "TestThereAreNoDeputiesWhileAMachineRefusesTheCounts"},
		symptom: `the old cluster sells on`,
	},
}
