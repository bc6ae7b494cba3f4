package guards

// The guards of which disk may serve.
var progressGuards = []guard{
	{
		name:  "a disk is behind within a run",
		edits: []edit{{"internal/cluster/progress/rule.go", "return r.Count <= own.Count", "return known"}},
		test:  test{"internal/cluster/progress", "TestEveryShortStoryOfAccidents"},
	},
	{
		name:  "a stand-in replaces what it has refilled",
		edits: []edit{{"internal/cluster/progress/rule.go", "return held || !r.Partial", "return held && false || !r.Partial"}},
		test:  test{"internal/cluster/progress", "TestEveryShortStoryOfAccidents"},
	},
	{
		name:  "a stand-in replaces nothing else",
		edits: []edit{{"internal/cluster/progress/rule.go", "return held || !r.Partial", "return held || true"}},
		test:  test{"internal/cluster/progress", "TestEveryShortStoryOfAccidents"},
	},
	{
		name:  "a disk that is refilling says so",
		edits: []edit{{"internal/cluster/progress/rule.go", "own.Partial || len(v.Missed) > 0 ||", "own.Partial ||"}},
		test:  test{"internal/cluster/progress", "TestLongStoriesOfAccidents"},
	},
	{
		name:  "a disk gives up its records once for a run",
		edits: []edit{{"internal/cluster/progress/rule.go", "case known && !own.Ended && own.Boot != h.last().Boot:", "case false:"}},
		test:  test{"internal/cluster/progress", "TestLongStoriesOfAccidents"},
	},
	{
		name:  "a run needs a witness besides its own folder",
		edits: []edit{{"internal/cluster/progress/rule.go", "vouched || w.Vouches && explained", "vouched || explained"}},
		test:  test{"internal/cluster/progress", "TestEveryShortStoryOfAccidents"},
	},
	{
		name:  "a disk that has run elsewhere is refused",
		edits: []edit{{"internal/cluster/progress/rule.go", "&& !vouched && !trusted:", "&& !vouched && trusted:"}},
		test:  test{"internal/cluster/progress", "TestEveryShortStoryOfAccidents"},
	},
	{
		name:  "a disk that has run on is refused",
		edits: []edit{{"internal/cluster/progress/rule.go", "known && !(seen.Ended && seen.Count < r.Count)", "known && seen.Boot != 0"}},
		test:  test{"internal/cluster/progress", "TestADiskThatRanOnAfterItWasCopiedIsRefusedByTheCopy"},
	},
	{
		name:  "most witnesses outweigh one that vouches",
		edits: []edit{{"internal/cluster/progress/rule.go", "case 2*len(objected) > len(informed):", "case false:"}},
		test:  test{"internal/cluster/progress", "TestAFolderFromACopyIsOutvoted"},
	},
	{
		name:  "a folder from a copy makes no disk lost",
		edits: []edit{{"internal/cluster/progress/rule.go", "if !w.FirstHand &&", "if false && !w.FirstHand &&"}},
		test:  test{"internal/cluster/progress", "TestAFolderFromACopyIsOutvoted"},
	},
	{
		name:  "old folders do not vouch for each other",
		edits: []edit{{"internal/cluster/progress/witness.go", "used && !stayedUp {", "false && used && !stayedUp {"}},
		test:  test{"internal/cluster/progress", "TestHowManySeedsADiskWaitsFor"},
	},
	{
		name:  "a database's first count is read back too",
		edits: []edit{{"internal/cluster/progress/disk.go", "d.history, found.History.Count()", "d.history, 0"}},
		test:  test{"internal/cluster/progress", "TestADatabaseThatGoesBackWhileItIsJudgedIsFoundOut"},
	},
	{
		name:  "a copy of a table needs a restore",
		edits: []edit{{"internal/cluster/progress/disk.go", "if d.cfg.IsTable() &&", "if false && d.cfg.IsTable() &&"}},
		test:  test{"internal/cluster/progress", "TestACopyOfATableServesOnlyAfterARestore"},
	},
	{
		name:  "a trial does not make a copy of a table the original",
		edits: []edit{{"internal/cluster/progress/disk.go", "tried := v.Ahead &&", "tried := false && v.Ahead &&"}},
		test:  test{"internal/cluster/progress", "TestACopyOfATableThatHasBeenTriedIsStillRefused"},
	},
	{
		name:  "a disk is judged by every machine that knows better",
		edits: []edit{{"internal/cluster/progress/witness.go", "merge(v.Missed, tips)", "merge(v.Missed, tips[:0])"}},
		test:  test{"internal/cluster/progress", "TestAnyMachineKnowsThatTheSeedsAreBehind"},
	},
	{
		name:  "every machine is told of every count",
		edits: []edit{{"internal/cluster/progress/witness.go", "m.others(), mirrorPath", "m.otherWitnesses(), mirrorPath"}},
		test:  test{"internal/cluster/progress", "TestEveryMachineIsToldOfEveryShard"},
	},
	{
		name:  "a shard whose up hangs notes its counts",
		edits: []edit{{"internal/cluster/progress/witness.go", "histories.takeNotes(found)", "_ = found"}},
		test:  test{"internal/cluster/progress", "TestAShardNotesItsCountsWhileItsOnlyWitnessHangs"},
	},
	{
		name:  "only a lone machine's shard does without any up",
		edits: []edit{{"internal/cluster/progress/witness.go", "case len(m.cfg.Topology().Machines) == 1:", "case true:"}},
		test:  test{"internal/cluster/progress", "TestOnlyALoneMachinesShardDoesWithoutAnyUp"},
	},
	{
		name:  "an up that wakes reads those notes",
		edits: []edit{{"internal/cluster/progress/witness.go", "\tm.readNotes()\n", ""}},
		test:  test{"internal/cluster/progress", "TestAShardNotesItsCountsWhileItsOnlyWitnessHangs"},
	},
	{
		name:  "a shard's calls are screened while another machine answers",
		edits: []edit{{"internal/cluster/progress/disk.go", "lease.Screen(len(given.Others) > 0)", ""}},
		test:  test{"internal/cluster/progress", "TestAMachineGoesBackWithItsMemoryAndItsClocks"},
	},
	{
		name:  "a look asks every machine",
		edits: []edit{{"internal/cluster/progress/lookout.go", "others := l.given.Load().Others", "others := l.given.Load().Others[:4]"}},
		test:  test{"internal/cluster/progress", "TestAMachineGoesBackWithItsMemoryAndItsClocks"},
	},
	{
		name:  "only a look that finds nothing clears calls",
		edits: []edit{{"internal/cluster/progress/lookout.go", "&& l.look(ctx) &&", "&& (l.look(ctx) || true) &&"}},
		test:  test{"internal/cluster/progress", "TestALookoutClearsNoCallOnceAMachineKnowsBetter"},
	},
	{
		name:  "a look needs an answer",
		edits: []edit{{"internal/cluster/progress/lookout.go", "return answered\n", "return true\n"}},
		test:  test{"internal/cluster/progress", "TestAMachineGoesBackWithItsMemoryAndItsClocks"},
	},
	{
		name:  "a machine that has been silent is still waited for",
		edits: []edit{{"internal/cluster/progress/lookout.go", "now.Add(slowPatience)", "now"}},
		test:  test{"internal/cluster/progress", "TestALookoutClearsNoCallOnceAMachineKnowsBetter"},
	},
	{
		name:  "another clock's leap clears no call until the count is noted again",
		edits: []edit{{"internal/cluster/progress/lookout.go", " && !l.isInDoubt() {", " {"}, {"internal/cluster/progress/lookout.go", "if o.since.Before(l.noted) {", "if true {"}},
		test:  test{"internal/cluster/progress", "TestALookoutWaitsLongerWhenThereIsCauseForDoubt"},
	},
	{
		name:  "a look waits longer for the first of many machines without shards",
		edits: []edit{{"internal/cluster/progress/lookout.go", "if fronts < manyFronts {", "if true {"}},
		test:  test{"internal/cluster/progress", "TestALookoutWaitsLongerWhenThereIsCauseForDoubt"},
	},
	{
		name:  "a machine's delays add up",
		edits: []edit{{"internal/cluster/progress/other.go", "debt := max(o.owes.Sub(now), 0) + ", "debt := "}},
		test:  test{"internal/cluster/progress", "TestASlowMachineHoldsUpFewCalls"},
		speed: true,
	},
	{
		name:  "a broken connection hides no machine from a look",
		edits: []edit{{"internal/base/httpjson/httpjson.go", "if c.repeats {", "if false {"}},
		test:  test{"internal/cluster/progress", "TestAMachineGoesBackWithItsMemoryAndItsClocks"},
	},
	{
		name:  "only a witness keeps the lease of a shard whose up hangs",
		edits: []edit{{"internal/cluster/progress/direct.go", "case isWitness && r.err == nil:", "case r.err == nil:"}},
		test:  test{"internal/cluster/progress", "TestAShardWhoseUpHangsStopsWhereItsUpWouldHaveStoppedIt"},
	},
	{
		name:  "a shard whose up hangs stops if a machine knows better",
		edits: []edit{{"internal/cluster/progress/direct.go", "case isBehind(r.err):", "case false:"}},
		test:  test{"internal/cluster/progress", "TestAShardWhoseUpHangsStopsWhereItsUpWouldHaveStoppedIt"},
	},
	{
		name:  "a shard whose up hangs stops once it is replaced",
		edits: []edit{{"internal/cluster/progress/direct.go", ", m.cfg.IsReplaced(from.Host, from.Nonce):", ":"}},
		test:  test{"internal/cluster/progress", "TestAShardWhoseUpHangsStopsWhereItsUpWouldHaveStoppedIt"},
	},
	{
		name:  "a shard whose up hangs stops once a file gives it to another",
		edits: []edit{{"internal/cluster/progress/direct.go", "from.Host), number), ", "from.Host), number) && false, "}},
		test:  test{"internal/cluster/progress", "TestAShardWhoseUpHangsStopsWhereItsUpWouldHaveStoppedIt"},
	},
	{
		name:  "a shard that does without its up notes its counts at home too",
		edits: []edit{{"internal/cluster/progress/direct.go", "d.note(given.Proxy.Folder, h)", "error(nil)"}},
		test:  test{"internal/cluster/progress", "TestAnUpThatWakesKnowsWhatItsShardToldTheOthers"},
	},
	{
		name:  "a shard that nobody hears does not count on",
		edits: []edit{{"internal/cluster/progress/disk.go", "stalled := d.unnoted &&", "stalled := false && d.unnoted &&"}},
		test:  test{"internal/cluster/progress", "TestAShardThatNobodyHearsDoesNotCountPastThoseWhoKnow"},
	},
	{
		name:  "only a witness keeps a lease",
		edits: []edit{{"internal/cluster/progress/witness.go", "replies, _ = byRank(", "_, _ = byRank("}},
		test:  test{"internal/cluster/progress", "TestAShardThatOnlyALauncherHearsStopsAnswering"},
	},
	{
		name:  "a restore overrules only what came before it",
		edits: []edit{{"internal/cluster/progress/rule.go", "if h.index(r.Boot) >= 0 {", "if false {"}},
		test:  test{"internal/cluster/progress", "TestAMachineThatMissedARestoreKnowsWhatCameAfterIt"},
	},
	{
		name:  "an upgrade overrules no machine that knows a disk's latest run",
		edits: []edit{{"internal/cluster/progress/rule.go", "h[i-1].Restored = true", "h[i].Restored = true"}},
		test:  test{"internal/cluster/progress", "TestAnOlderProgramsDiskIsFoundOutByAnyMachine"},
	},
	{
		name:  "a machine that is no witness has no vote",
		edits: []edit{{"internal/cluster/progress/witness.go", "known.knowsBetter(disk) && ", ""}},
		test:  test{"internal/cluster/progress", "TestMachinesThatAreNoWitnessesKeepNoGoodDiskOut"},
	},
	{
		name:  "a witness that knows better ends a lease",
		edits: []edit{{"internal/cluster/progress/witness.go", "if isBehind(reply.err) {", "if false {"}},
		test:  test{"internal/cluster/progress", "TestAWitnessThatComesLateIsNotOutvoted"},
	},
	{
		name:  "a full disk's lease needs a witness too",
		edits: []edit{{"internal/cluster/progress/disk.go", "return cmp.Or(d.tell(ctx, lease, d.stored), unstored)", "if unstored != nil {\nlease.Renew(time.Now())\nreturn unstored\n}\nreturn d.tell(ctx, lease, d.stored)"}},
		test:  test{"internal/cluster/progress", "TestAShardThatWakesAfterItsReplacementDoesNotAnswer"},
	},
	{
		name:  "a shard that cannot count loses its lease in the end",
		edits: []edit{{"internal/cluster/progress/disk.go", "time.Now().Before(until)", "!until.IsZero()"}},
		test:  test{"internal/cluster/progress", "TestAShardKeepsItsLeaseForAWhileThoughItsCountIsSlow"},
	},
	{
		name:  "a witness that cannot save keeps no lease",
		edits: []edit{{"internal/cluster/progress/witness.go", "err, saved, began := m.unsavable,", "err, saved, began := error(nil),"}},
		test:  test{"internal/cluster/progress", "TestAShardAnswersOnlyWhileAWitnessCanSave"},
	},
	{
		name:  "a witness whose disk hangs keeps no lease",
		edits: []edit{{"internal/cluster/progress/witness.go", "time.Since(began) > saveTimeout", "false"}},
		test:  test{"internal/cluster/progress", "TestAWitnessWhoseDiskHangsKeepsNoLease"},
	},
	{
		name:  "a database's count is read back",
		edits: []edit{{"internal/cluster/progress/disk.go", "found.History.Count() < d.counted", "false && found.History.Count() < d.counted"}},
		test:  test{"internal/cluster/progress", "TestADatabaseThatGoesBackUnderItsBootIsFoundOut"},
	},
	{
		name:  "a count is fenced once its database has gone back",
		edits: []edit{{"internal/cluster/progress/disk.go", "if !d.reclaim {", "if true {"}},
		test:  test{"internal/cluster/progress", "TestADatabaseThatGoesBackUnderItsBootIsFoundOut"},
	},
	{
		name:  "a count that may land late is fenced",
		edits: []edit{{"internal/cluster/progress/disk.go", "d.reclaim = !errors.Is(err, diskstore.ErrFull)", ""}},
		test:  test{"internal/cluster/progress", "TestACountThatLandsLateUnderALeaseIsFenced"},
	},
	{
		name:  "a keeper's machine is a witness",
		edits: []edit{{"internal/cluster/topology/topology.go", "m.Count(Keeper)+m.Count(Gateway) > 0", "m.Count(Gateway) > 0"}},
		test:  test{"internal/cluster/progress", "TestAFrontMachinesWordKeepsALease"},
	},
	{
		name:  "a gateway's machine is a witness",
		edits: []edit{{"internal/cluster/topology/topology.go", "m.Count(Keeper)+m.Count(Gateway) > 0", "m.Count(Keeper) > 0"}},
		test:  test{"internal/cluster/progress", "TestAFrontMachinesWordKeepsALease"},
	},
	{
		name:  "a disk waits for every seed",
		edits: []edit{{"internal/cluster/progress/witness.go", "if isAmong(t.Seeds(), w.host) ||", "if isAmong(t.Seeds(), w.host) && len(silent) > 1 ||"}},
		test:  test{"internal/cluster/progress", "TestADiskWaitsForTheOneSeedThatKnowsBetter"},
	},
	{
		name:  "a disk waits for a witness that has yet to join",
		edits: []edit{{"internal/cluster/progress/witness.go", "time.Since(m.started) < joinPatience", "false"}},
		test:  test{"internal/cluster/progress", "TestADiskWaitsForAWitnessThatIsUpAndHasYetToJoin"},
	},
	{
		name:  "a disk waits for one keeper's machine",
		edits: []edit{{"internal/cluster/progress/witness.go", "noKeeper && slices", "false && noKeeper && slices"}},
		test:  test{"internal/cluster/progress", "TestADiskWaitsForOneKeepersMachineAndNoMore"},
	},
	{
		name:  "a seed that has forgotten a disk's run is not outvoted",
		edits: []edit{{"internal/cluster/progress/rule.go", "len(w.History) == maxRuns && last.Count <", "false && last.Count <"}},
		test:  test{"internal/cluster/progress", "TestOldFoldersDoNotOutvoteASeedThatHasSeenManyRestarts"},
	},
	{
		name:  "a witness that has stayed up is not outvoted",
		edits: []edit{{"internal/cluster/progress/rule.go", "if !w.FirstHand &&", "if true &&"}},
		test:  test{"internal/cluster/progress", "TestAWitnessThatComesLateIsNotOutvoted"},
	},
	{
		name:  "nor is one that saw a run go on",
		edits: []edit{{"internal/cluster/progress/rule.go", "return r.Ended && r.Count < seen.Count", "return false && r.Count < seen.Count"}},
		test:  test{"internal/cluster/progress", "TestAWitnessThatComesLateIsNotOutvoted"},
	},
	{
		name:  "a witness hears of those that it calls",
		edits: []edit{{"internal/cluster/progress/witness.go", "m.overhear(reply.answer)", ""}},
		test:  test{"internal/cluster/progress", "TestASeedIsAWitnessOfThoseThatItCanCall"},
	},
	{
		name:  "a witness remembers on a full disk",
		edits: []edit{{"internal/cluster/progress/witness.go", "errors.Is(err, syscall.ENOSPC)", "false && errors.Is(err, syscall.ENOSPC)"}},
		test:  test{"internal/cluster/progress", "TestAWitnessRemembersOnAFullDisk"},
	},
	{
		name:  "a disk notes each run",
		edits: []edit{{"internal/cluster/progress/rule.go", "own := disk.last()", "own := disk.last()\nboot = cmp.Or(own.Boot, boot)"}},
		test:  test{"internal/cluster/progress", "TestEveryShortStoryOfAccidents"},
	},
	{
		name:  "a shard gives up a store that another has taken",
		edits: []edit{{"internal/cluster/progress/disk.go", "case errors.Is(err, store.ErrFenced):\n\t\t\treturn ErrInUse", "case errors.Is(err, store.ErrFenced):\nreturn nil"}},
		test:  test{"internal/cluster/progress", "TestAShardGivesUpAStoreThatAnotherHasTaken"},
	},
	{
		name:  "an empty table stands in for no other",
		edits: []edit{{"internal/cluster/progress/disk.go", "if d.lister == nil {\n\t\t// An empty", "if d.lister == nil && len(found) > 0 {\n// An empty"}},
		test:  test{"internal/cluster/progress", "TestAnEmptyStoreThatCannotBeListedStandsInForNoOther"},
	},
	{
		name:  "a store in which a shard counts is refused",
		edits: []edit{{"internal/cluster/progress/disk.go", "case second.History.Count() != first.History.Count():", "case second.History.Count() < first.History.Count():"}},
		test:  test{"internal/cluster/progress", "TestAStoreIsIdleOnlyOnceNoShardCountsInIt"},
	},
	{
		name:  "the count that covers a new standby is saved at once",
		edits: []edit{{"internal/cluster/progress/disk.go", "d.renewed != attachments", "false"}},
		test:  test{"internal/cluster/progress", "TestAStandbyThatHasBeenReplacedIsFoundBehind"},
	},
	{
		name:  "the mark on a disk that is behind ends no worker",
		edits: []edit{{"internal/cluster/progress/disk.go", "if d.rebooted {", "if false {"}},
		test:  test{"internal/cluster/progress", "TestTheWorkerOfADiskThatIsBehindCanClaimAgain"},
	},
	{
		name:  "a database's damaged entry does not show that its boot is new",
		edits: []edit{{"internal/cluster/progress/disk.go", "found.Boot != 0 || ", "true || "}},
		test:  test{"internal/cluster/progress", "TestTheWorkerOfADatabaseWhoseEntryIsDamagedIsFenced"},
	},
	{
		name:  "the mark fences a worker that no new boot has",
		edits: []edit{{"internal/cluster/progress/disk.go", "if d.rebooted {", "if true {"}},
		test:  test{"internal/cluster/progress", "TestTheWorkerOfADatabaseThatGoesBackUnderItsBootIsFenced"},
	},
}
