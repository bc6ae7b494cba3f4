package guards

// The guards of logged time.
var clockGuards = []guard{
	{
		name:    "chiefs-do-not-vouch-for-each-others-leap",
		test:    test{"internal/daemon/timecheck", "TestFourWrongSeedsOfTwelveMachinesRunNoWorker"},
		symptom: `an hour ahead is vouched for`,
	},
	{
		name:    "workers-echoes-are-far-apart",
		test:    test{"internal/node", "TestNoWorkerTakesAnothersEchoForItsOwn"},
		symptom: `echoes are only`,
	},
	{
		name:    "idle-group-does-not-anchor-clock-that-is-behind",
		test:    test{"internal/verify/sim", "TestAClockThatIsBehindWhileNobodyCallsRevivesNoHold"},
		symptom: `a hold is held`,
	},
	{
		name:    "leap-puts-off-holds-that-end-beyond-it",
		test:    test{"internal/verify/sim", "TestALeapPutsOffExactlyTheHoldsThatWerePending"},
		symptom: `a hold is expired`,
	},
	{
		name:    "leap-puts-off-no-later-hold",
		test:    test{"ferrybook/ledger", "TestALeapPutsOffOnlyTheHoldsFromBeforeIt"},
		symptom: `the seats are HHHH`,
	},
	{
		name:    "verdict-that-no-other-machine-shares-confirms-nothing",
		test:    test{"internal/verify/sim", "TestAWordThatNoOtherMachineSharesTrimsNoLog"},
		symptom: `trimmed before its time`,
	},
	{
		name:    "machine-does-not-vouch-for-itself",
		test:    test{"internal/daemon/timecheck", "TestOnlyMostOfTheClocksOutvoteOne"},
		symptom: `got 0 ms and <nil>`,
	},
	{
		name:    "request-waits-for-peers-clocks",
		test:    test{"internal/verify/sim", "TestAFrozenMachineStampsNothingLate"},
		symptom: `UNSAFE: logged time: .* before it began`,
	},
	{
		name:    "request-from-another-machine-waits-for-peers-clocks",
		test:    test{"internal/verify/sim", "TestTwoFrozenMachinesStampNothingLate"},
		symptom: `UNSAFE: logged time: .* before it began`,
	},
	{
		name:    "on-too-few-machines-request-waits-for-launchers-next-check",
		test:    test{"internal/verify/sim", "TestAFrozenMachineWithAllTheWorkersStampsNothingLate"},
		symptom: `UNSAFE: logged time: .* before it began`,
	},
	{
		name:    "reading-that-has-been-overtaken-does-not-count",
		test:    test{"internal/node", "TestLettersFromBeforeAHiddenFreezeSetNoTime"},
		symptom: `the time is \d+ ms behind, with \d+ nodes heard`,
	},
	{
		name:    "new-readings-are-from-quorum-of-machines",
		test:    test{"internal/node", "TestAQuorumOfNodesOnTwoFrozenMachinesConfirmsNoTime"},
		symptom: `the call goes on, though no right clock has had time to answer`,
	},
	{
		name:    "leader-that-lacks-readings-waits-for-new-ones",
		test:    test{"internal/node", "TestLettersFromBeforeAHiddenFreezeSetNoTime"},
		symptom: `the time is \d+ ms behind, with \d+ nodes heard`,
	},
	{
		name:    "cued-clocks-bear-out-time",
		test:    test{"internal/verify/sim", "TestCuedClocksLetNoFrozenLeaderStampLate/alone"},
		symptom: `UNSAFE: logged time: .* before it began`,
	},
	{
		name:    "cued-clocks-are-quorum",
		test:    test{"internal/verify/sim", "TestCuedClocksLetNoFrozenLeaderStampLate/with a teller"},
		symptom: `UNSAFE: logged time: .* before it began`,
	},
	{
		name:    "cued-clocks-count-once-for-each-machine",
		test:    test{"internal/node", "TestWhichCuedTimesLetAWriteGoOn"},
		symptom: `two machines let the write go on`,
	},
	{
		name:    "each-cue-has-its-own-nonce",
		test:    test{"internal/verify/sim", "TestCuedClocksLetNoFrozenLeaderStampLate/alone"},
		symptom: `UNSAFE: logged time: .* before it began`,
	},
	{
		name:    "turn-takes-no-letter-that-came-after-its-clocks-were-read",
		test:    test{"internal/loop", "TestATurnGathersNothingThatCameAfterItsClocksWereRead"},
		symptom: `an item was taken before it came`,
	},
	{
		name:    "cued-time-is-for-its-own-write",
		test:    test{"internal/node", "TestWhichCuedTimesLetAWriteGoOn"},
		symptom: `another write goes on`,
	},
	{
		name:    "early-read-is-compared-with-confirmed-time",
		test:    test{"internal/verify/sim", "TestAFrozenLeaderShowsNoHoldThatHasExpired"},
		symptom: `UNSAFE: logged time: .* shows a hold that expired`,
	},
	{
		name:    "read-waits-for-peers-clocks",
		test:    test{"internal/verify/sim", "TestAFrozenLeaderShowsNoHoldThatHasExpired"},
		symptom: `UNSAFE: logged time: .* shows a hold that expired`,
	},
	{
		name: "logged-time-follows-majority",
	},
	{
		name: "machines-clock-counts-once",
	},
	{
		name:  "group-client-does-not-make-up-for-machine",
		story: "two nodes and a gateway share a wrong clock",
	},
	{
		name:  "nodes-on-other-machines-are-given-time-to-answer",
		story: "three nodes share a wrong clock",
	},
	{
		name:  "two-machines-wait-for-other-clocks-too",
		story: "three nodes on two wrong machines",
	},
	{
		name:  "clock-that-has-leapt-is-not-believed-by-itself",
		story: "the only clock leaps",
	},
	{
		name:    "machine-whose-clock-is-outvoted-starts-no-worker",
		test:    test{"internal/platform/launcher", "TestAMachineWhoseClockIsOutvotedRunsNoWorker"},
		symptom: `with a clock that is wrong from the start, a launch gets <nil>`,
	},
	{
		name:    "machine-starts-no-worker-before-its-clock-is-checked",
		test:    test{"internal/platform/launcher", "TestNoWorkerRunsBeforeTheClockIsChecked"},
		symptom: `a launch gets <nil>`,
	},
	{
		name:    "leap-without-verdict-ends-workers",
		test:    test{"internal/platform/launcher", "TestALeapThatNobodyCanJudgeEndsTheWorkers"},
		symptom: `gave up waiting until the worker is ended, and its keeper told`,
	},
	{
		name:    "no-worker-starts-between-leap-and-its-verdict",
		test:    test{"internal/platform/launcher", "TestALeapThatNobodyCanJudgeEndsTheWorkers"},
		symptom: `just after the leap, a launch gets <nil>`,
	},
	{
		name:  "two-clocks-that-have-leapt-are-not-believed-by-themselves",
		story: "the only two clocks leap",
	},
	{
		name:    "machine-that-is-heard-alone-waits-for-its-launchers-verdict-however-late",
		test:    test{"internal/verify/sim", "TestAFrozenMachineWithALateLauncherStampsNothingLate"},
		symptom: `UNSAFE: logged time: .* before it began`,
	},
	{
		name:    "witness-that-hangs-delays-no-verdict-against-clock",
		test:    test{"internal/daemon/timecheck", "TestAHungWitnessDelaysNoVerdictAgainstAClock"},
		symptom: `each verdict waits for the witness that hangs`,
	},
	{
		name:    "two-machines-do-not-vouch-for-each-other",
		test:    test{"internal/daemon/timecheck", "TestOnlyMostOfTheClocksOutvoteOne"},
		symptom: `got 0 ms and <nil>, want 0s`,
	},
	{
		name:    "clock-is-compared-with-launchers-verdict",
		test:    test{"internal/node", "TestAClockThatHasLeaptSinceTheLaunchersWordIsNotBelieved"},
		symptom: `it is believed: true`,
	},
	{
		name:    "leap-needs-launchers-verdict",
		test:    test{"internal/verify/sim", "TestOneMachineWithAStalledLauncherExpiresNoHold"},
		symptom: `logged time is \d+h\S+ ahead`,
	},
	{
		name:    "launchers-verdict-on-only-clock-grows-old",
		test:    test{"internal/verify/sim", "TestOneMachineWithAStalledLauncherExpiresNoHold"},
		symptom: `liveness: .* has no answer after`,
	},
	{
		name:    "launcher-whose-word-is-old-gathers-no-route",
		test:    test{"internal/platform/launcher", "TestALauncherWhoseWordIsOldStartsOnlyOneNodeOfARoute"},
		symptom: `got <nil>, want launch: throttled`,
	},
	{
		name:    "two-of-three-clocks-may-have-drifted",
		test:    test{"internal/daemon/timecheck", "TestTwoOfThreeMachinesThatDriftAlikeExpireNoHold"},
		symptom: `off keeps its workers`,
	},
	{
		name:    "clocks-drift-while-they-are-not-compared",
		test:    test{"internal/daemon/timecheck", "TestADriftThatNobodySawIsFoundWhenTheThirdMachineIsBack"},
		symptom: `off keeps its workers`,
	},
	{
		name:    "group-client-is-third-clock-only-if-all-machines-are-named",
		test:    test{"internal/node", "TestAGroupClientMovesTheTimeOnOnlyFromAThirdMachine"},
		symptom: `groupClient:0 want:0}: got [1-9]`,
	},
	{
		name:    "logged-time-that-is-far-ahead-runs-on",
		test:    test{"internal/verify/sim", "TestHoldsEndAfterLoggedTimeHasBeenDraggedAhead"},
		symptom: `a hold for \w+ is held, .* after its time`,
	},
	{
		name:    "unconfirmed-leap-is-logged",
		test:    test{"internal/verify/sim", "TestALoneMachinesWrongClockExpiresNoHold"},
		symptom: `a hold for a day is expired`,
	},
	{
		name:    "unconfirmed-by-another-boots-clock",
		test:    test{"internal/verify/sim", "TestALeapPutsOffExactlyTheHoldsThatWerePending"},
		symptom: `a hold is expired, and should be held`,
	},
	{
		name:    "idle-group-anchors-while-deadlines-wait",
		test:    test{"internal/verify/sim", "TestALeapPutsOffExactlyTheHoldsThatWerePending"},
		symptom: `a hold is held, and should be expired`,
	},
	{
		name:    "uptime-confirms-only-its-own-boot",
		test:    test{"internal/verify/sim", "TestASleepersHoldKeepsTheRestOfItsTimeAcrossAReboot"},
		symptom: `and should be held`,
	},
	{
		name:    "no-wall-clock-confirms-time-since-doubted-stamp",
		test:    test{"internal/verify/sim", "TestAHoldThatFrozenMachinesStampedLastsItsTime"},
		symptom: `and should be held`,
	},
	{
		name:    "peers-uptime-confirms-time",
		test:    test{"internal/verify/sim", "TestAHoldFromTwoMachinesEndsOnTime"},
		symptom: `and should be expired`,
	},
	{
		name:    "idle-group-logs-end-of-doubt",
		test:    test{"internal/verify/sim", "TestAHoldFromTwoMachinesEndsOnTime"},
		symptom: `and should be expired`,
	},
	{
		name:    "late-answer-ends-no-doubt",
		test:    test{"internal/node", "TestAnAnswerFromBeforeACallEndsNoDoubt"},
		symptom: `an old answer ends the doubt`,
	},
	{
		name:    "uptime-from-before-anchor-confirms-nothing",
		test:    test{"internal/node", "TestAnUptimeFromBeforeAnAnchorConfirmsNothing"},
		symptom: `the frozen clock`,
	},
	{
		name:    "monotonic-clock-confirms-time",
		test:    test{"internal/verify/sim", "TestTimeThatIsConfirmedEndsAHold"},
		symptom: `puts deadlines off by`,
	},
	{
		name:    "functions-callers-confirm-time",
		test:    test{"internal/verify/sim", "TestTimeThatIsConfirmedEndsAHold"},
		symptom: `puts deadlines off by`,
	},
	{
		name:    "unconfirmed-leap-ages-no-history",
		test:    test{"internal/verify/sim", "TestALeapThatNothingConfirmsTrimsNoLog"},
		symptom: `trimmed before its time`,
	},
	{
		name:    "unconfirmed-leap-trims-nothing-before-it-is-logged",
		test:    test{"internal/verify/sim", "TestALeapThatNothingConfirmsTrimsNoLog"},
		symptom: `trimmed before its time`,
	},
	{
		name:    "unconfirmed-leaps-are-in-snapshot",
		test:    test{"internal/verify/sim", "TestALeapPutsOffExactlyTheHoldsThatWerePending"},
		symptom: `UNSAFE: right answer: .* read_booking`,
	},
	{
		name:    "log-without-anchors-confirms-no-time",
		test:    test{"internal/verify/sim", "TestTheFirstStartOnALogWithoutAnchorsEndsNoHoldEarly"},
		symptom: `a hold is expired, and should be held`,
	},
	{
		name:    "log-without-anchors-may-have-holds",
		test:    test{"internal/verify/sim", "TestTheFirstStartOnALogWithoutAnchorsEndsNoHoldEarly"},
		symptom: `a hold is expired, and should be held`,
	},
	{
		name:    "first-entry-inherits-pending-deadlines",
		test:    test{"internal/verify/sim", "TestOnlyALogsFirstAnchorInheritsItsDeadlines"},
		symptom: `the entries with anchors inherit`,
	},
	{
		name:    "leap-puts-off-lease-from-before-upgrade",
		test:    test{"internal/node/rsm", "TestALeapShortensNoLeaseFromBeforeTheUpgrade"},
		symptom: `the lease "k" ends at 40000`,
	},
	{
		name:    "new-lease-is-told-from-inherited-ones",
		test:    test{"internal/node/rsm", "TestALeapLengthensNoLaterLeaseBesideOneFromBeforeTheUpgrade"},
		symptom: `the lease ends at 24000`,
	},
	{
		name:    "inherited-lease-is-not-taken-for-its-neighbour",
		test:    test{"internal/node/rsm", "TestAnOldLeaseThatIsStoredAgainIsNotTakenForANewOne"},
		symptom: `the lease "a" ends at 40000`,
	},
	{
		name:    "timer-moves-with-old-lease-that-is-tested",
		test:    test{"internal/node/rsm", "TestALeapPutsOffNoLaterTimerButThatOfALease"},
		symptom: `for a lease, .* should have at second 30`,
	},
	{
		name:    "on-too-few-machines-request-waits-for-shards-clocks",
		test:    test{"internal/verify/sim", "TestShardsThatAreWrongOrSilentStopNoCall"},
		symptom: `has no answer after`,
	},
	{
		name:    "shards-outvote-nodes-on-few-machines",
		test:    test{"internal/verify/sim", "TestTheShardsOutvoteTwoFrozenMachines"},
		symptom: `the hold is stamped \S+ early`,
	},
	{
		name:    "quorum-of-shards-bears-out-few-machines",
		test:    test{"internal/verify/sim", "TestTwoFrozenMachinesStampNothingLateBesideTwoThatAreSilent"},
		symptom: `the hold is stamped \S+ early`,
	},
	{
		name:    "route-in-doubt-stays-awake-for-its-deadlines",
		test:    test{"internal/verify/sim", "TestASleepersHoldFromAClusterOfTwoMachinesEndsOnTimeAfterAReboot"},
		symptom: `the hold has outlasted its end`,
	},
	{
		name:    "shards-end-doubt",
		test:    test{"internal/verify/sim", "TestAnIdleRoutesDoubtEndsOnceAThirdMachineHasAShard"},
		symptom: `the time is still in doubt`,
	},
	{
		name:    "clock-that-dissents-leaves-doubt",
		test:    test{"internal/verify/sim", "TestAHoldLastsItsTimeIfOneShardsClockDissents"},
		symptom: `and should be held`,
	},
	{
		name:    "idle-group-asks-its-shards-time",
		test:    test{"internal/verify/sim", "TestAnIdleRoutesDoubtEndsOnceAThirdMachineHasAShard"},
		symptom: `still in doubt`,
	},
	{
		name:    "shards-clock-counts-once-for-its-machine",
		test:    test{"internal/node", "TestWhatTheShardsClocksDoToTheTime"},
		symptom: `they are on those two: that it is in doubt is false`,
	},
	{
		name:    "shards-move-time-only-with-most-clocks",
		test:    test{"internal/node", "TestWhatTheShardsClocksDoToTheTime"},
		symptom: `three of seven are later: the time is 30000 ms ahead`,
	},
	{
		name:    "shards-answer-from-before-call-tells-no-time",
		test:    test{"internal/node", "TestAShardsAnswerFromBeforeACallTellsNoTimeForIt"},
		symptom: `old answers leave no doubt`,
	},
	{
		name:    "stamped-leap-is-not-undone",
		test:    test{"internal/proto/state", "TestALeapIsUndoneOnlyAsFarAsNoStampHasFollowedIt"},
		symptom: `falls due at`,
	},
	{
		name:    "unconfirmed-leap-frees-no-seat",
		test:    test{"ferrybook/ledger", "TestAHoldThatTheClockLeapsOverLastsForTheRestOfItsTime"},
		symptom: `the seats are`,
	},
}
