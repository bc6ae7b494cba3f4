package guards

// The guards of logged time.
var clockGuards = []guard{
	{
		name:  "a request waits for the peers' clocks",
		edits: []edit{{"internal/node/lobby.go", "case c.confirmSince(first.at):", "case true:"}},
		test:  test{"internal/verify/sim", "TestAFrozenMachineStampsNothingLate"},
	},
	{
		name:  "a request from another machine waits for them too",
		edits: []edit{{"internal/node/lobby.go", "c.selfSufficient(l.now()) && ", "r.Host != c.host || c.selfSufficient(l.now()) && "}},
		test:  test{"internal/verify/sim", "TestTwoFrozenMachinesStampNothingLate"},
	},
	{
		name:  "on too few machines a request waits for the launcher's next check",
		edits: []edit{{"internal/node/lobby.go", "if c.awaitsWord(first.at) {", "if false {"}},
		test:  test{"internal/verify/sim", "TestAFrozenMachineWithAllTheWorkersStampsNothingLate"},
	},
	{
		name:  "a reading that has been overtaken does not count",
		edits: []edit{{"internal/node/clock.go", " && sent >= r.asked", ""}},
		test:  test{"internal/node", "TestLettersFromBeforeAHiddenFreezeSetNoTime"},
	},
	{
		name:  "the new readings are from a quorum of machines",
		edits: []edit{{"internal/node/lobby.go", "if newer.machines(now) < min(c.machines(now), c.group.Quorum()) {", "if false {"}},
		test:  test{"internal/node", "TestAQuorumOfNodesOnTwoFrozenMachinesConfirmsNoTime"},
	},
	{
		name:  "a leader that lacks readings waits for new ones",
		edits: []edit{{"internal/node/lobby.go", "c.nodes(now) >= c.group.Quorum() && ", ""}},
		test:  test{"internal/node", "TestLettersFromBeforeAHiddenFreezeSetNoTime"},
	},
	{
		name:  "logged time is the majority's",
		edits: []edit{{"internal/node/clock.go", "return t, true", "return c.loop.Wall(), true"}},
	},
	{
		name:  "a machine's clock counts once",
		edits: []edit{{"internal/node/clock.go", "i+1 >= count && seen.size >= machines", "i+1 >= count"}},
	},
	{
		name:  "a courier does not make up for a machine",
		edits: []edit{{"internal/node/clock.go", "outside.fresh(now) && machines == quorum", "outside.fresh(now)"}},
		story: "two nodes and a gateway share a wrong clock",
	},
	{
		name:  "nodes on other machines are given time to answer",
		edits: []edit{{"internal/node/clock.go", "now-max(began, c.forgot) >= health.Doubt ||", "true ||"}},
		story: "three nodes share a wrong clock",
	},
	{
		name:  "two machines wait for the other clocks too",
		edits: []edit{{"internal/node/clock.go", "heard.size >= c.group.Quorum() ||", "heard.size > 1 ||"}},
		story: "three nodes on two wrong machines",
	},
	{
		name:  "a clock that has leapt is not believed by itself",
		edits: []edit{{"internal/node/clock.go", "if c.tooFew(heard) && now < c.trustAt {", "if false {"}},
		story: "the only clock leaps",
	},
	{
		name:  "a machine whose clock is outvoted starts no worker",
		edits: []edit{{"internal/platform/launcher/launcher.go", "full || !l.clockIsGood() ||", "full ||"}},
		test:  test{"internal/platform/launcher", "TestAMachineWhoseClockIsOutvotedRunsNoWorker"},
	},
	{
		name:  "a machine starts no worker before its clock is checked",
		edits: []edit{{"internal/platform/launcher/clock.go", "l.setClock(unchecked)", ""}},
		test:  test{"internal/platform/launcher", "TestNoWorkerRunsBeforeTheClockIsChecked"},
	},
	{
		name:  "a leap without a verdict ends the workers",
		edits: []edit{{"internal/platform/launcher/clock.go", "l.lives.Go(l.watchLeaps)", ""}},
		test:  test{"internal/platform/launcher", "TestALeapThatNobodyCanJudgeEndsTheWorkers"},
	},
	{
		name:  "no worker starts between a leap and its verdict",
		edits: []edit{{"internal/platform/launcher/clock.go", "(l.hasLeapt == nil || !l.hasLeapt())", "true"}},
		test:  test{"internal/platform/launcher", "TestALeapThatNobodyCanJudgeEndsTheWorkers"},
	},
	{
		name:  "an older program's clock counts",
		edits: []edit{{"internal/cluster/timecheck/timecheck.go", "if resp.StatusCode != http.StatusOK {", "if false {"}},
		test:  test{"internal/cluster/timecheck", "TestOnlyMostOfTheClocksOutvoteOne"},
	},
	{
		name:  "two clocks that have leapt are not believed by themselves",
		edits: []edit{{"internal/node/clock.go", "heard.size < max(c.group.Quorum(), 2)", "heard.size == 1"}},
		story: "the only two clocks leap",
	},
	{
		name:  "a machine that is heard alone waits for its launcher's word, however late",
		edits: []edit{{"internal/node/word.go", "heard.size == 1 || age", "age"}},
		test:  test{"internal/verify/sim", "TestAFrozenMachineWithALateLauncherStampsNothingLate"},
	},
	{
		name:  "a witness that hangs delays no verdict against a clock",
		edits: []edit{{"internal/cluster/timecheck/timecheck.go", "leads...)); ahead != 0 {", "leads...)); ahead != 0 && false {"}},
		test:  test{"internal/cluster/timecheck", "TestAHungWitnessDelaysNoVerdictAgainstAClock"},
	},
	{
		name:  "two machines do not vouch for each other",
		edits: []edit{{"internal/cluster/timecheck/timecheck.go", "quorum = 3", "quorum = 2"}},
		test:  test{"internal/cluster/timecheck", "TestOnlyMostOfTheClocksOutvoteOne"},
	},
	{
		name:  "a clock is compared with the launcher's word",
		edits: []edit{{"internal/node/word.go", "max(ahead, -ahead) > maxDoubt ||", "false && ahead > 0 ||"}},
		test:  test{"internal/node", "TestAClockThatHasLeaptSinceTheLaunchersWordIsNotBelieved"},
	},
	{
		name: "a leap needs the launcher's word",
		edits: []edit{
			{"internal/node/word.go", "max(ahead, -ahead) > maxDoubt ||", "false && ahead > 0 ||"},
			{"internal/node/word.go", "heard.size == 1 || age", "age"}, // as on two machines
		},
		test: test{"internal/verify/sim", "TestOneMachineWithAStalledLauncherExpiresNoHold"},
	},
	{
		name:  "a launcher's word on the only clock grows old",
		edits: []edit{{"internal/node/word.go", "sole && w.Old()", "false"}},
		test:  test{"internal/verify/sim", "TestOneMachineWithAStalledLauncherExpiresNoHold"},
	},
	{
		name:  "a launcher whose word is old gathers no route",
		edits: []edit{{"internal/platform/launcher/launcher.go", "!l.wordWillDo(orders) ||", ""}},
		test:  test{"internal/platform/launcher", "TestALauncherWhoseWordIsOldStartsOnlyOneNodeOfARoute"},
	},
	{
		name:  "two of three clocks may have drifted",
		edits: []edit{{"internal/cluster/timecheck/timecheck.go", "if len(leads) >= quorum {", "if len(leads) > quorum {"}},
		test:  test{"internal/cluster/timecheck", "TestTwoOfThreeMachinesThatDriftAlikeExpireNoHold"},
	},
	{
		name:  "clocks drift while they are not compared",
		edits: []edit{{"internal/cluster/timecheck/timecheck.go", "most += now.Sub(p.vouched)", ""}},
		test:  test{"internal/cluster/timecheck", "TestADriftThatNobodySawIsFoundWhenTheThirdMachineIsBack"},
	},
	{
		name:  "a courier is a third clock only if all machines are named",
		edits: []edit{{"internal/node/clock.go", "quorum == 2 && named", "quorum == 2 && (named || true)"}},
		test:  test{"internal/node", "TestACourierMovesTheTimeOnOnlyFromAThirdMachine"},
	},
	{
		name:  "logged time that is far ahead runs on",
		edits: []edit{{"internal/node/loggedtime.go", "l.ahead = at-t > maxLead", "l.ahead = false"}},
		test:  test{"internal/verify/sim", "TestHoldsEndAfterLoggedTimeHasBeenDraggedAhead"},
	},
}
