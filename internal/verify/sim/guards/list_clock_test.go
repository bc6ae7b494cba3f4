package guards

// The guards of logged time.
var clockGuards = []guard{
	{
		name: "request-waits-for-peers-clocks",
		test: test{"internal/verify/sim", "TestAFrozenMachineStampsNothingLate"},
	},
	{
		name: "request-from-another-machine-waits-for-peers-clocks",
		test: test{"internal/verify/sim", "TestTwoFrozenMachinesStampNothingLate"},
	},
	{
		name: "on-too-few-machines-request-waits-for-launchers-next-check",
		test: test{"internal/verify/sim", "TestAFrozenMachineWithAllTheWorkersStampsNothingLate"},
	},
	{
		name: "reading-that-has-been-overtaken-does-not-count",
		test: test{"internal/node", "TestLettersFromBeforeAHiddenFreezeSetNoTime"},
	},
	{
		name: "new-readings-are-from-quorum-of-machines",
		test: test{"internal/node", "TestAQuorumOfNodesOnTwoFrozenMachinesConfirmsNoTime"},
	},
	{
		name: "leader-that-lacks-readings-waits-for-new-ones",
		test: test{"internal/node", "TestLettersFromBeforeAHiddenFreezeSetNoTime"},
	},
	{
		name: "logged-time-follows-majority",
	},
	{
		name: "machines-clock-counts-once",
	},
	{
		name:  "courier-does-not-make-up-for-machine",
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
		name: "machine-whose-clock-is-outvoted-starts-no-worker",
		test: test{"internal/platform/launcher", "TestAMachineWhoseClockIsOutvotedRunsNoWorker"},
	},
	{
		name: "machine-starts-no-worker-before-its-clock-is-checked",
		test: test{"internal/platform/launcher", "TestNoWorkerRunsBeforeTheClockIsChecked"},
	},
	{
		name: "leap-without-verdict-ends-workers",
		test: test{"internal/platform/launcher", "TestALeapThatNobodyCanJudgeEndsTheWorkers"},
	},
	{
		name: "no-worker-starts-between-leap-and-its-verdict",
		test: test{"internal/platform/launcher", "TestALeapThatNobodyCanJudgeEndsTheWorkers"},
	},
	{
		name:  "two-clocks-that-have-leapt-are-not-believed-by-themselves",
		story: "the only two clocks leap",
	},
	{
		name: "machine-that-is-heard-alone-waits-for-its-launchers-word-however-late",
		test: test{"internal/verify/sim", "TestAFrozenMachineWithALateLauncherStampsNothingLate"},
	},
	{
		name: "witness-that-hangs-delays-no-verdict-against-clock",
		test: test{"internal/cluster/timecheck", "TestAHungWitnessDelaysNoVerdictAgainstAClock"},
	},
	{
		name: "two-machines-do-not-vouch-for-each-other",
		test: test{"internal/cluster/timecheck", "TestOnlyMostOfTheClocksOutvoteOne"},
	},
	{
		name: "clock-is-compared-with-launchers-word",
		test: test{"internal/node", "TestAClockThatHasLeaptSinceTheLaunchersWordIsNotBelieved"},
	},
	{
		name: "leap-needs-launchers-word",
		test: test{"internal/verify/sim", "TestOneMachineWithAStalledLauncherExpiresNoHold"},
	},
	{
		name: "launchers-word-on-only-clock-grows-old",
		test: test{"internal/verify/sim", "TestOneMachineWithAStalledLauncherExpiresNoHold"},
	},
	{
		name: "launcher-whose-word-is-old-gathers-no-route",
		test: test{"internal/platform/launcher", "TestALauncherWhoseWordIsOldStartsOnlyOneNodeOfARoute"},
	},
	{
		name: "two-of-three-clocks-may-have-drifted",
		test: test{"internal/cluster/timecheck", "TestTwoOfThreeMachinesThatDriftAlikeExpireNoHold"},
	},
	{
		name: "clocks-drift-while-they-are-not-compared",
		test: test{"internal/cluster/timecheck", "TestADriftThatNobodySawIsFoundWhenTheThirdMachineIsBack"},
	},
	{
		name: "courier-is-third-clock-only-if-all-machines-are-named",
		test: test{"internal/node", "TestACourierMovesTheTimeOnOnlyFromAThirdMachine"},
	},
	{
		name: "logged-time-that-is-far-ahead-runs-on",
		test: test{"internal/verify/sim", "TestHoldsEndAfterLoggedTimeHasBeenDraggedAhead"},
	},
}
