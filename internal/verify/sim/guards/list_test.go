package guards

import "github.com/ferrybook/mayfly/internal/verify/sim"

const (
	fence       = "store/rules.go"
	replica     = "internal/node/replica/replica.go"
	ballot      = "internal/node/replica/ballot.go"
	rejoin      = "internal/node/rejoin/rejoin.go"
	node        = "internal/node/node.go"
	claim       = "internal/node/claim.go"
	read        = "internal/node/readindex.go"
	tail        = "internal/node/tail.go"
	feeds       = "internal/courier/feeds.go"
	apply       = "internal/node/apply.go"
	eligibility = "internal/node/eligibility.go"
	handover    = "internal/node/handover.go"
	relay       = "internal/node/relay.go"
	progress    = "internal/cluster/progress/rule.go"
	counting    = "internal/cluster/progress/disk.go"
	lookout     = "internal/cluster/progress/lookout.go"
	direct      = "internal/cluster/progress/direct.go"
	witness     = "internal/cluster/progress/witness.go"
	leader      = "internal/node/leader.go"
	tx          = "internal/node/rsm/tx.go"
)

var guards = []guard{
	// Which disk may serve.
	{
		name:  "a disk is behind within a run",
		edits: []edit{{progress, "return r.Count <= own.Count", "return known"}},
		test:  test{"internal/cluster/progress", "TestEveryShortStoryOfAccidents"},
	},
	{
		name:  "a table does not serve from another's bucket",
		edits: []edit{{"internal/shard/shard.go", "gate = gate.withBucket(table)", "_ = table"}},
		test:  test{"internal/shard", "TestAShardStaysDownWhileItsBucketIsAnothers"},
	},
	{
		name:  "only a bucket's owner sweeps it",
		edits: []edit{{"store/dynamo/bucket.go", "if err := s.checkOwner(ctx); err != nil {", "if false {"}},
		test:  test{"store/dynamo", "TestTheOriginalsSweepLeavesARestoredTablesValues"},
	},
	{
		name:  "a stand-in replaces what it has refilled",
		edits: []edit{{progress, "return held || !r.Partial", "return held && false || !r.Partial"}},
		test:  test{"internal/cluster/progress", "TestEveryShortStoryOfAccidents"},
	},
	{
		name:  "a stand-in replaces nothing else",
		edits: []edit{{progress, "return held || !r.Partial", "return held || true"}},
		test:  test{"internal/cluster/progress", "TestEveryShortStoryOfAccidents"},
	},
	{
		name:  "a disk that is refilling says so",
		edits: []edit{{progress, "own.Partial || len(v.Missed) > 0 ||", "own.Partial ||"}},
		test:  test{"internal/cluster/progress", "TestLongStoriesOfAccidents"},
	},
	{
		name:  "a disk gives up its records once for a run",
		edits: []edit{{progress, "case known && !own.Ended && own.Boot != h.last().Boot:", "case false:"}},
		test:  test{"internal/cluster/progress", "TestLongStoriesOfAccidents"},
	},
	{
		name:  "a run needs a witness besides its own folder",
		edits: []edit{{progress, "vouched || w.Vouches && explained", "vouched || explained"}},
		test:  test{"internal/cluster/progress", "TestEveryShortStoryOfAccidents"},
	},
	{
		name:  "a disk that has run elsewhere is refused",
		edits: []edit{{progress, "&& !vouched && !trusted:", "&& !vouched && trusted:"}},
		test:  test{"internal/cluster/progress", "TestEveryShortStoryOfAccidents"},
	},
	{
		name:  "a disk that has run on is refused",
		edits: []edit{{progress, "known && !(seen.Ended && seen.Count < r.Count)", "known && seen.Boot != 0"}},
		test:  test{"internal/cluster/progress", "TestADiskThatRanOnAfterItWasCopiedIsRefusedByTheCopy"},
	},
	{
		name:  "most witnesses outweigh one that vouches",
		edits: []edit{{progress, "case 2*len(objected) > len(informed):", "case false:"}},
		test:  test{"internal/cluster/progress", "TestAFolderFromACopyIsOutvoted"},
	},
	{
		name:  "a folder from a copy makes no disk lost",
		edits: []edit{{progress, "if !w.FirstHand &&", "if false && !w.FirstHand &&"}},
		test:  test{"internal/cluster/progress", "TestAFolderFromACopyIsOutvoted"},
	},
	{
		name:  "old folders do not vouch for each other",
		edits: []edit{{witness, "used && !stayedUp {", "false && used && !stayedUp {"}},
		test:  test{"internal/cluster/progress", "TestHowManySeedsADiskWaitsFor"},
	},
	{
		name:  "a database's first count is read back too",
		edits: []edit{{counting, "d.history, found.History.Count()", "d.history, 0"}},
		test:  test{"internal/cluster/progress", "TestADatabaseThatGoesBackWhileItIsJudgedIsFoundOut"},
	},
	{
		name:  "a copy of a table needs a restore",
		edits: []edit{{counting, "if d.cfg.IsTable() &&", "if false && d.cfg.IsTable() &&"}},
		test:  test{"internal/cluster/progress", "TestACopyOfATableServesOnlyAfterARestore"},
	},
	{
		name:  "a trial does not make a copy of a table the original",
		edits: []edit{{counting, "tried := v.Ahead &&", "tried := false && v.Ahead &&"}},
		test:  test{"internal/cluster/progress", "TestACopyOfATableThatHasBeenTriedIsStillRefused"},
	},
	{
		name:  "a disk is judged by every machine that knows better",
		edits: []edit{{witness, "merge(v.Missed, tips)", "merge(v.Missed, tips[:0])"}},
		test:  test{"internal/cluster/progress", "TestAnyMachineKnowsThatTheSeedsAreBehind"},
	},
	{
		name:  "every machine is told of every count",
		edits: []edit{{witness, "m.others(), mirrorPath", "m.otherWitnesses(), mirrorPath"}},
		test:  test{"internal/cluster/progress", "TestEveryMachineIsToldOfEveryShard"},
	},
	{
		name:  "a shard whose up hangs notes its counts",
		edits: []edit{{witness, "histories.takeNotes(found)", "_ = found"}},
		test:  test{"internal/cluster/progress", "TestAShardNotesItsCountsWhileItsOnlyWitnessHangs"},
	},
	{
		name:  "only a lone machine's shard does without any up",
		edits: []edit{{witness, "case len(m.cfg.Topology().Machines) == 1:", "case true:"}},
		test:  test{"internal/cluster/progress", "TestOnlyALoneMachinesShardDoesWithoutAnyUp"},
	},
	{
		name:  "an up that wakes reads those notes",
		edits: []edit{{witness, "\tm.readNotes()\n", ""}},
		test:  test{"internal/cluster/progress", "TestAShardNotesItsCountsWhileItsOnlyWitnessHangs"},
	},
	{
		name:  "an answer waits until its call is cleared",
		edits: []edit{{"internal/shard/loop.go", "case l.lease.IsClear(c.turn) &&", "case true &&"}},
		test:  test{"internal/shard", "TestAnAnswerWaitsUntilItsCallIsCleared"},
	},
	{
		name:  "a shard's calls are screened while another machine answers",
		edits: []edit{{counting, "lease.Screen(len(given.Others) > 0)", ""}},
		test:  test{"internal/cluster/progress", "TestAMachineGoesBackWithItsMemoryAndItsClocks"},
	},
	{
		name:  "a look asks every machine",
		edits: []edit{{lookout, "others := l.given.Load().Others", "others := l.given.Load().Others[:4]"}},
		test:  test{"internal/cluster/progress", "TestAMachineGoesBackWithItsMemoryAndItsClocks"},
	},
	{
		name:  "only a look that finds nothing clears calls",
		edits: []edit{{lookout, "&& l.look(ctx) &&", "&& (l.look(ctx) || true) &&"}},
		test:  test{"internal/cluster/progress", "TestALookoutClearsNoCallOnceAMachineKnowsBetter"},
	},
	{
		name:  "a look needs an answer",
		edits: []edit{{lookout, "return answered\n", "return true\n"}},
		test:  test{"internal/cluster/progress", "TestAMachineGoesBackWithItsMemoryAndItsClocks"},
	},
	{
		name:  "a machine that has been silent is still waited for",
		edits: []edit{{lookout, "now.Add(slowPatience)", "now"}},
		test:  test{"internal/cluster/progress", "TestALookoutClearsNoCallOnceAMachineKnowsBetter"},
	},
	{
		name:  "another clock's leap clears no call until the count is noted again",
		edits: []edit{{lookout, " && !l.isInDoubt() {", " {"}, {lookout, "if o.since.Before(l.noted) {", "if true {"}},
		test:  test{"internal/cluster/progress", "TestALookoutWaitsLongerWhenThereIsCauseForDoubt"},
	},
	{
		name:  "a look waits longer for the first of many machines without shards",
		edits: []edit{{lookout, "if fronts < manyFronts {", "if true {"}},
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
		edits: []edit{{direct, "case isWitness && r.err == nil:", "case r.err == nil:"}},
		test:  test{"internal/cluster/progress", "TestAShardWhoseUpHangsStopsWhereItsUpWouldHaveStoppedIt"},
	},
	{
		name:  "a shard whose up hangs stops if a machine knows better",
		edits: []edit{{direct, "case isBehind(r.err):", "case false:"}},
		test:  test{"internal/cluster/progress", "TestAShardWhoseUpHangsStopsWhereItsUpWouldHaveStoppedIt"},
	},
	{
		name:  "a shard whose up hangs stops once it is replaced",
		edits: []edit{{direct, ", m.cfg.IsReplaced(from.Host, from.Nonce):", ":"}},
		test:  test{"internal/cluster/progress", "TestAShardWhoseUpHangsStopsWhereItsUpWouldHaveStoppedIt"},
	},
	{
		name:  "a shard whose up hangs stops once a file gives it to another",
		edits: []edit{{direct, "from.Host), number), ", "from.Host), number) && false, "}},
		test:  test{"internal/cluster/progress", "TestAShardWhoseUpHangsStopsWhereItsUpWouldHaveStoppedIt"},
	},
	{
		name:  "a shard that does without its up notes its counts at home too",
		edits: []edit{{direct, "d.note(given.Proxy.Folder, h)", "error(nil)"}},
		test:  test{"internal/cluster/progress", "TestAnUpThatWakesKnowsWhatItsShardToldTheOthers"},
	},
	{
		name:  "a shard that nobody hears does not count on",
		edits: []edit{{counting, "stalled := d.unnoted &&", "stalled := false && d.unnoted &&"}},
		test:  test{"internal/cluster/progress", "TestAShardThatNobodyHearsDoesNotCountPastThoseWhoKnow"},
	},
	{
		name:  "only a witness keeps a lease",
		edits: []edit{{witness, "replies, _ = byRank(", "_, _ = byRank("}},
		test:  test{"internal/cluster/progress", "TestAShardThatOnlyALauncherHearsStopsAnswering"},
	},
	{
		name:  "a restore overrules only what came before it",
		edits: []edit{{progress, "if h.index(r.Boot) >= 0 {", "if false {"}},
		test:  test{"internal/cluster/progress", "TestAMachineThatMissedARestoreKnowsWhatCameAfterIt"},
	},
	{
		name:  "an upgrade overrules no machine that knows a disk's latest run",
		edits: []edit{{progress, "h[i-1].Restored = true", "h[i].Restored = true"}},
		test:  test{"internal/cluster/progress", "TestAnOlderProgramsDiskIsFoundOutByAnyMachine"},
	},
	{
		name:  "a machine that is no witness has no vote",
		edits: []edit{{witness, "known.knowsBetter(disk) && ", ""}},
		test:  test{"internal/cluster/progress", "TestMachinesThatAreNoWitnessesKeepNoGoodDiskOut"},
	},
	{
		name:  "a shard answers only under its lease",
		edits: []edit{{"internal/shard/call.go", "if !c.loop.lease.holds() {", "if false {"}},
		test:  test{"internal/shard", "TestAShardAnswersOnlyUnderItsLease"},
	},
	{
		name:  "a witness that knows better ends a lease",
		edits: []edit{{witness, "if isBehind(reply.err) {", "if false {"}},
		test:  test{"internal/cluster/progress", "TestAWitnessThatComesLateIsNotOutvoted"},
	},
	{
		name:  "a full disk's lease needs a witness too",
		edits: []edit{{counting, "return cmp.Or(d.tell(ctx, lease, d.stored), unstored)", "if unstored != nil {\nlease.Renew(time.Now())\nreturn unstored\n}\nreturn d.tell(ctx, lease, d.stored)"}},
		test:  test{"internal/cluster/progress", "TestAShardThatWakesAfterItsReplacementDoesNotAnswer"},
	},
	{
		name:  "a shard that cannot count loses its lease in the end",
		edits: []edit{{counting, "time.Now().Before(until)", "!until.IsZero()"}},
		test:  test{"internal/cluster/progress", "TestAShardKeepsItsLeaseForAWhileThoughItsCountIsSlow"},
	},
	{
		name:  "a witness that cannot save keeps no lease",
		edits: []edit{{witness, "err, saved, began := m.unsavable,", "err, saved, began := error(nil),"}},
		test:  test{"internal/cluster/progress", "TestAShardAnswersOnlyWhileAWitnessCanSave"},
	},
	{
		name:  "a witness whose disk hangs keeps no lease",
		edits: []edit{{witness, "time.Since(began) > saveTimeout", "false"}},
		test:  test{"internal/cluster/progress", "TestAWitnessWhoseDiskHangsKeepsNoLease"},
	},
	{
		name:  "a database's count is read back",
		edits: []edit{{counting, "found.History.Count() < d.counted", "false && found.History.Count() < d.counted"}},
		test:  test{"internal/cluster/progress", "TestADatabaseThatGoesBackUnderItsBootIsFoundOut"},
	},
	{
		name:  "a count is fenced once its database has gone back",
		edits: []edit{{counting, "if !d.reclaim {", "if true {"}},
		test:  test{"internal/cluster/progress", "TestADatabaseThatGoesBackUnderItsBootIsFoundOut"},
	},
	{
		name:  "a count that may land late is fenced",
		edits: []edit{{counting, "d.reclaim = !errors.Is(err, diskstore.ErrFull)", ""}},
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
		edits: []edit{{witness, "if isAmong(t.Seeds(), w.host) ||", "if isAmong(t.Seeds(), w.host) && len(silent) > 1 ||"}},
		test:  test{"internal/cluster/progress", "TestADiskWaitsForTheOneSeedThatKnowsBetter"},
	},
	{
		name:  "a disk waits for a witness that has yet to join",
		edits: []edit{{witness, "time.Since(m.started) < joinPatience", "false"}},
		test:  test{"internal/cluster/progress", "TestADiskWaitsForAWitnessThatIsUpAndHasYetToJoin"},
	},
	{
		name:  "a disk waits for one keeper's machine",
		edits: []edit{{witness, "noKeeper && slices", "false && noKeeper && slices"}},
		test:  test{"internal/cluster/progress", "TestADiskWaitsForOneKeepersMachineAndNoMore"},
	},
	{
		name:  "a seed that has forgotten a disk's run is not outvoted",
		edits: []edit{{progress, "len(w.History) == maxRuns && last.Count <", "false && last.Count <"}},
		test:  test{"internal/cluster/progress", "TestOldFoldersDoNotOutvoteASeedThatHasSeenManyRestarts"},
	},
	{
		name:  "a witness that has stayed up is not outvoted",
		edits: []edit{{progress, "if !w.FirstHand &&", "if true &&"}},
		test:  test{"internal/cluster/progress", "TestAWitnessThatComesLateIsNotOutvoted"},
	},
	{
		name:  "nor is one that saw a run go on",
		edits: []edit{{progress, "return r.Ended && r.Count < seen.Count", "return false && r.Count < seen.Count"}},
		test:  test{"internal/cluster/progress", "TestAWitnessThatComesLateIsNotOutvoted"},
	},
	{
		name:  "a witness hears of those that it calls",
		edits: []edit{{witness, "m.overhear(reply.answer)", ""}},
		test:  test{"internal/cluster/progress", "TestASeedIsAWitnessOfThoseThatItCanCall"},
	},
	{
		name:  "a shard that serves mends its stamp",
		edits: []edit{{"internal/shard/damage.go", "p.mendStamp() // a failure", "// a failure"}},
		test:  test{"internal/shard", "TestAShardThatServesMendsItsOwnStampAndNoOther"},
	},
	{
		name:  "a shard stamps no folder but the one that it opened",
		edits: []edit{{"internal/shard/damage.go", "os.SameFile(opened, now) {", "os.SameFile(opened, now) || true {"}},
		test:  test{"internal/shard", "TestAShardThatServesMendsItsOwnStampAndNoOther"},
	},
	{
		name:  "a witness remembers on a full disk",
		edits: []edit{{witness, "errors.Is(err, syscall.ENOSPC)", "false && errors.Is(err, syscall.ENOSPC)"}},
		test:  test{"internal/cluster/progress", "TestAWitnessRemembersOnAFullDisk"},
	},
	{
		name:  "a record that is behind counts as lost",
		edits: []edit{{"internal/node/wal/value.go", "head.Joined, head.Repair = 0, 0", "head.Repair = 0"}},
		test:  test{"internal/keeper/provision", "TestARecordThatIsMarkedLostKeepsItsLog"},
	},

	// The store.
	{
		name:    "the fence",
		edits:   []edit{{fence, "case c.Incarnation != f.Incarnation || c.Incarnation == 0:", "case false:"}},
		despite: []sim.Check{sim.NewestWriter},
	},
	{
		name:    "a restart fences every claim",
		edits:   []edit{{fence, "case c.Boot != boot:", "case false:"}},
		despite: []sim.Check{sim.NewestWriter},
	},
	{
		name:    "two bids never win one incarnation",
		edits:   []edit{{fence, "(next == f && b.Incarnation > 0)", "b.Incarnation == f.Incarnation"}},
		despite: []sim.Check{sim.NewestWriter},
	},
	{
		name: "claim before read",
		edits: []edit{
			{node, "type Node struct {\n", "type Node struct {\nearly *wal.Record\n"},
			{claim, "\ttry()\n\tn.cfg.Changed()", `
				early := &record.Access{Loop: life, Shards: n.cfg.Shards, Group: n.cfg.Group, Meter: &n.report.Meter}
				wal.Load(early, n.cfg.Self, func(r wal.Record, err error) {
					if n.early = nil; err == nil {
						n.early = &r
					}
					try()
				})`},
			{claim, "wal.Load(a, a.Self, func(r wal.Record, err error) {", `wal.Load(a, a.Self, func(r wal.Record, err error) {
				if n.early != nil && n.early.Boot == r.Boot {
					n.early.Incarnation = r.Incarnation
					r = *n.early
				}`},
		},
		story: "acknowledged between read and claim",
	},
	{
		name: "checksums",
		edits: []edit{{"internal/base/codec/codec.go",
			"if n < 1 || binary.BigEndian.Uint32(sealed[n:]) != checksum(name, sealed[:n]) {",
			"if n < 1 || name == nil && binary.BigEndian.Uint32(sealed[n:]) != checksum(name, sealed[:n]) {"}},
	},
	{
		name: "a read joins only a request that has not been sent",
		edits: []edit{{"internal/courier/reads.go", "\tfor _, s := range d.reads.unsent {\n\t\tif s.query.Scope", `
			for k := d.owed.first; k != nil; k = k.next {
				if first := k.done; k.Verb == mail.Read && k.Scope == query.Scope && bytes.Equal(k.Body, query.Body) {
					k.done = func(o state.Outcome, err error) { first(o, err); done(o, err) }
					return nil
				}
			}
			for _, s := range d.reads.unsent {
				if s.query.Scope`}},
		story: "read repeated while its answer travels",
	},
	{
		name:  "a load does not span a restart",
		edits: []edit{{"internal/node/wal/read.go", "case l.boot != 0 && l.boot != p.Boot:", "case false:"}},
		test:  test{"internal/node/wal", "TestLoadDoesNotSpanARestart"},
	},
	{
		name:  "disk: a slow scan keeps what is newer",
		edits: []edit{{"store/diskstore/read.go", "if p.version == l.version {", "if true {"}},
		test:  test{"store/diskstore", "TestSlowScanKeepsWhatIsNewer"},
	},
	{
		name:  "disk: a claim fences the rest of its commit",
		edits: []edit{{"store/diskstore/commit.go", "raised[c.bid.Partition] = fence", ""}},
		test:  test{"store/diskstore", "TestAClaimFencesTheRestOfItsCommit"},
	},
	{
		name:  "disk: a copy has the same bytes",
		edits: []edit{{"store/diskstore/copies.go", "bytes.Equal(known.Value, put.Value) && ", ""}},
		test:  test{"store/diskstore", "TestOnlyACopyIsTakenForOne"},
	},
	{
		name:  "disk: nothing is a copy of a put from before another kind of write",
		edits: []edit{{"store/diskstore/copies.go", "p.recent[i].Key = p.recent[i].Key[:0]", "_ = i"}},
		test:  test{"store/diskstore", "TestOnlyACopyIsTakenForOne"},
	},
	{
		name:  "disk: a copy mends a lost value",
		edits: []edit{{"store/diskstore/copies.go", " && !s.hasLosses(c.claim.Partition)", ""}},
		test:  test{"store/diskstore", "TestACopyMendsALostValue"},
	},
	{
		name:  "disk in doubt: until a partition has been read through",
		edits: []edit{{"store/diskstore/diskstore.go", "s.doubtAll()", ""}},
		test:  test{"store/diskstore", "TestAPartitionIsInDoubtUntilItIsReadThroughAndMended"},
	},
	{
		name:  "disk in doubt: all of it, once a loss is found",
		edits: []edit{{"store/diskstore/damage.go", "s.doubtAll() //", "//"}},
		test:  test{"store/diskstore", "TestOneLossHasTheWholeDiskReadAgain"},
	},
	{
		name:  "disk in doubt: still, if a loss is found during its scrub",
		edits: []edit{{"store/diskstore/damage.go", "s.lossesFound == found", "s.lossesFound >= found"}},
		test:  test{"store/diskstore", "TestAScrubDoesNotVouchForWhatItReadBeforeALoss"},
	},
	{
		name:  "disk in doubt: all of it, if its probe fails",
		edits: []edit{{"store/diskstore/damage.go", "s.noteFailedProbe(err)", ""}},
		test:  test{"store/diskstore", "TestDamageThatTakesTheCheckpointTooIsFound"},
	},
	{
		name:  "disk in doubt: a partition whose scrub fails",
		edits: []edit{{"store/diskstore/damage.go", "s.unchecked[name] = true //", "//"}},
		test:  test{"store/diskstore", "TestAScrubThatFailsPutsItsPartitionInDoubt"},
	},
	{
		name:  "lost garbage: not before the first manifest is read",
		edits: []edit{{"internal/node/lsm/mend.go", "s.readFirst(discard)", "discard()"}},
		test:  test{"internal/node/rsm", "TestLostGarbageIsDeletedByWorkersWithShortLives"},
	},
	{
		name:  "disk in doubt: its nodes count as recovering",
		edits: []edit{{"internal/cluster/admin/metrics.go", "nodes[mail.Recovering] += more", ""}},
		test:  test{"internal/cluster/admin", "TestTheRunbookCallsADiskRefilledOnlyWhenEveryNodeIsWell"},
	},
	{
		name:  "disk in doubt: no files are deleted on its strength",
		edits: []edit{{"internal/cluster/admin/redundancy.go", "case !d.isUnproven(inv.Group, n):", "case true:"}},
		test:  test{"internal/cluster/admin", "TestNoFilesAreDeletedOnTheStrengthOfADiskInDoubt"},
	},
	{
		name:  "disk: a frame is synced",
		edits: []edit{{"store/diskstore/frame.go", "return f.file.sync()", "return nil"}},
		test:  test{"store/diskstore", "TestAnswersSurviveAPowerCut"},
	},
	{
		name:  "disk: values are synced before a frame names them",
		edits: []edit{{"store/diskstore/blob.go", "for _, f := range written {", "for _, f := range written[:0] {"}},
		test:  test{"store/diskstore", "TestRandomCrashes"},
	},
	{
		name:  "disk: a blob file's name is synced",
		edits: []edit{{"store/diskstore/blob.go", "if err := s.folder.sync(); err != nil {", "if false {"}},
		test:  test{"store/diskstore", "TestRandomCrashes"},
	},
	{
		name:  "disk: a log file's name is synced",
		edits: []edit{{"store/diskstore/commit.go", "err = s.folder.sync()", ""}},
		test:  test{"store/diskstore", "TestRandomCrashes"},
	},
	{
		name:  "disk: a checkpoint's name is synced before the log goes",
		edits: []edit{{"store/diskstore/checkpoint.go", "if err := s.folder.sync(); err != nil {", "if false {"}},
		test:  test{"store/diskstore", "TestRandomCrashes"},
	},
	{
		name: "disk: nothing is committed between a checkpoint and its log",
		edits: []edit{{"store/diskstore/checkpoint.go", "\ts.rotate()\n\tall, salt, from := s.freeze(), s.log.salt, s.log.id\n", `all := s.freeze()
			s.committing.Unlock()
			s.committing.Lock()
			s.rotate()
			salt, from := s.log.salt, s.log.id
			`}},
		test: test{"store/diskstore", "TestACheckpointHoldsTheCommitsThatRaceWithIt"},
	},
	{
		name:  "disk: a restart writes its last frame again",
		edits: []edit{{"store/diskstore/recover.go", "last.file.WriteAt(frame, last.offset)", "last.file.size()"}},
		test:  test{"store/diskstore", "TestAWriteThatARestartShowsSurvivesAPowerCut"},
	},
	{
		name:  "disk: a move does not undo a write",
		edits: []edit{{"store/diskstore/clean.go", "if s.find(v.partition).index.has(v.key, v.at) {", "if true {"}},
		test:  test{"store/diskstore", "TestRandomCrashes"},
	},
	{
		name:  "disk: a walk keeps its files as they are",
		edits: []edit{{"store/diskstore/space.go", " && seg.walks == 0", ""}},
		test:  test{"store/diskstore", "TestRandomCrashes"},
	},
	{
		name:  "disk: damage is not taken for a torn write",
		edits: []edit{{"store/diskstore/recover.go", "if begun {", "if begun && false {"}},
		test:  test{"store/diskstore", "TestDamageToEveryFile"},
	},
	{
		name:  "disk: every value that is read is checked",
		edits: []edit{{"store/diskstore/read.go", "if checksum(value) != at.sum {", "if false {"}},
		test:  test{"store/diskstore", "TestDamageToEveryFile"},
	},
	{
		name:  "disk: a frame that cannot be read is not the log's end",
		edits: []edit{{"store/diskstore/frame.go", "if err == io.EOF {\n\t\treturn errBadFrame", "if err != nil {\n\t\treturn errBadFrame"}},
		test:  test{"store/diskstore", "TestABadSectorInAFrameIsDamage"},
	},
	{
		name:  "disk: a lost value keeps its key",
		edits: []edit{{"store/diskstore/read.go", "return l.page, nil", "l.page.Items = slices.DeleteFunc(l.page.Items, isLost)\nreturn l.page, nil"}, {"store/diskstore/read.go", `"io"`, `"io"; "slices"`}},
		test:  test{"store/diskstore", "TestDamageToEveryFile"},
	},
	{
		name:  "disk: a real file is synced",
		edits: []edit{{"store/diskstore/folder_linux.go", "err := unix.Fdatasync(int(f.Fd()))", "var err error"}},
		test:  test{"store/diskstore", "TestSyncsReachTheSystem"},
	},
	{
		name:  "disk: a real folder is synced",
		edits: []edit{{"store/diskstore/folder.go", "return f.self.Sync()", "return nil"}},
		test:  test{"store/diskstore", "TestSyncsReachTheSystem"},
	},
	{
		name:  "disk: a restart cuts off a torn frame",
		edits: []edit{{"store/diskstore/recover.go", "s.log.file.Truncate(s.log.offset)", "error(nil)"}},
		test:  test{"store/diskstore", "TestATornFrameNeverComesBack"},
	},
	{
		name:  "disk: a restart syncs the names that it found",
		edits: []edit{{"store/diskstore/recover.go", "s.folder.sync(); err != nil {\n\t\treturn err\n\t}\n\tif err := s.log.file.Truncate", "s.log.file.Truncate"}},
		test:  test{"store/diskstore", "TestARestartSyncsTheNamesThatItFinds"},
	},
	{
		name:  "disk: no file is removed under a walk",
		edits: []edit{{"store/diskstore/clean.go", "seg.walks == 0 && ", ""}},
		test:  test{"store/diskstore", "TestAWalkKeepsItsDeadFiles"},
	},
	{
		name:  "disk: a file is removed only if it is still dead",
		edits: []edit{{"store/diskstore/clean.go", "if !s.isDead(seg) {", "if false {"}},
		test:  test{"store/diskstore", "TestADeadFileThatIsFilledAgainIsKept"},
	},

	{
		name: "each part of a call has its own verdict",
		edits: []edit{{"internal/worker/batcher.go", "b.multi.MultiWrite(shard, writes, done)", `b.multi.MultiWrite(shard, writes, func(errs []error) {
			for i := range errs {
				errs[i] = errs[0]
			}
			done(errs)
		})`}},
		test: test{"internal/worker", "TestOneTurnsWritesShareACall"},
	},
	{
		name: "a read shares only a call that is not yet sent",
		edits: []edit{
			{"internal/worker/batcher.go", "\tmulti store.MultiShards\n", "multi store.MultiShards\nflying map[string][]func(store.Page, error)\n"},
			{"internal/worker/batcher.go", "\tq := b.reads[shard]\n", `if b.flying == nil {
				b.flying = map[string][]func(store.Page, error){}
			}
			if !query.KeysOnly {
				if b.flying[query.Partition] = append(b.flying[query.Partition], done); len(b.flying[query.Partition]) > 1 {
					return
				}
				done = func(p store.Page, err error) {
					all := b.flying[query.Partition]
					delete(b.flying, query.Partition)
					for _, each := range all {
						each(p, err)
					}
				}
			}
			q := b.reads[shard]
			`},
		},
		test: test{"internal/worker", "TestALaterReadGetsALaterCall"},
	},

	// A cluster's own disks.
	{
		name:  "a stamp is looked for again after the claim",
		edits: []edit{{"internal/shard/stamp/store.go", "if err != nil || found.Stamp != (Stamp{}) {", "if _ = found; err != nil {"}},
		test:  test{"internal/shard/stamp", "TestAStampThatLandsJustBeforeARivalsClaimStays"},
	},
	{
		name:  "a disk notes each run",
		edits: []edit{{progress, "own := disk.last()", "own := disk.last()\nboot = cmp.Or(own.Boot, boot)"}},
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
		name:  "founding needs every seed",
		edits: []edit{{"internal/cluster/instance/member.go", "seeds.answered() < len(seeds.seeds)", "seeds.answered() < seeds.majority()"}},
		test:  test{"internal/cluster/instance", "TestEmptySeedsFoundNothingWhileAnotherIsSilent"},
	},
	{
		name:  "a seed's own word does not count against its objectors",
		edits: []edit{{"internal/cluster/instance/rule.go", "\t\tenough--\n", ""}},
		test:  test{"internal/cluster/instance", "TestASeedAndItsSuccessorAreNeverBothLetIn"},
	},
	{
		name:  "a seed draws only in a lineage that most back",
		edits: []edit{{"internal/cluster/instance/lineage.go", "(backed || !draws)", "true"}},
		test:  test{"internal/cluster/instance", "TestEveryOrderOfRestoresAndStarts"},
	},
	{
		name:  "a new lineage has the marks of most seeds",
		edits: []edit{{"internal/cluster/instance/lineage.go", "unjoined >= p.majority()", "unjoined > 0"}},
		test:  test{"internal/cluster/instance", "TestEveryOrderOfRestoresAndStarts"},
	},
	{
		name:  "a new shard needs most of the seeds",
		edits: []edit{{"internal/cluster/instance/rule.go", "!p.hasShards && !objected", "!objected"}},
		test:  test{"internal/cluster/instance", "TestAMachineNeedsAMajorityForItsShards"},
	},
	{
		name:  "a multi-write that PostgreSQL fails is not acknowledged",
		edits: []edit{{"store/postgres/multi.go", "[]error{err}, len(writes)", "[]error{ctx.Err()}, len(writes)"}},
		test:  test{"store/postgres", "TestAMultiCallThatFailsHasNoPartThatSucceeds"},
	},
	{
		name:  "a commit is seen to wait for the standby before any is confirmed",
		edits: []edit{{"store/postgres/vetting.go", "err != nil || waits {", "err != nil || true {"}},
		test:  test{"store/postgres", "TestNothingIsAcknowledgedUntilCommitsReallyWait"},
	},
	{
		name:  "a request waits for the peers' clocks",
		edits: []edit{{"internal/node/lobby.go", "case c.confirmSince(first.at):", "case true:"}},
		test:  test{"internal/verify/sim", "TestAFrozenMachineStampsNothingLate"},
	},
	{
		name:  "a request from another machine waits for them too",
		edits: []edit{{"internal/node/lobby.go", "c.selfSufficient(l.now()) && ", "r.Host() != c.host || c.selfSufficient(l.now()) && "}},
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
		name:  "after any reload a commit is seen to wait again",
		edits: []edit{{"store/postgres/vetting.go", " || a.loaded.After(p.loaded)", ""}},
		test:  test{"store/postgres", "TestASettingThatWentAwayUnseenIsNotBelieved"},
	},
	{
		name:  "a standby that attaches again is counted",
		edits: []edit{{"store/postgres/vetting.go", "!maps.Equal(senders, v.senders)", "v.senders == nil"}},
		test:  test{"store/postgres", "TestASecondStandbyOfOneNameIsCountedBeforeAnyAnswer"},
	},
	{
		name:  "a standby that no call has seen confirms nothing",
		edits: []edit{{"store/postgres/call.go", " || approved.lacksStandby", ""}},
		test:  test{"store/postgres", "TestAStandbyThatNoCallHasSeenConfirmsNothing"},
	},
	{
		name:  "answers wait until a new standby is covered",
		edits: []edit{{"internal/shard/loop.go", " && l.lease.IsCovered():", ":"}},
		test:  test{"internal/shard", "TestAnAnswerWaitsUntilANewStandbyIsCovered"},
	},
	{
		name:  "the count that covers a new standby is saved at once",
		edits: []edit{{"internal/cluster/progress/disk.go", "d.renewed != attachments", "false"}},
		test:  test{"internal/cluster/progress", "TestAStandbyThatHasBeenReplacedIsFoundBehind"},
	},
	{
		name:  "a multi-read that PostgreSQL fails is not empty",
		edits: []edit{{"store/postgres/multi.go", "{{Err: err}}", "{{Err: ctx.Err()}}"}},
		test:  test{"store/postgres", "TestAMultiCallThatFailsHasNoPartThatSucceeds"},
	},
	{
		name:  "a promoted standby is the one that was waited for",
		edits: []edit{{"store/postgres/standbys.go", "case !strings.EqualFold(a.standbyName(), last.Names[0]):", "case false:"}},
		test:  test{"store/postgres", "TestWhichArrangementsAreSafe"},
	},
	{
		name: "a request is for the group and not its number",
		edits: []edit{
			{"internal/worker/worker.go", "w.byID[m.Group]; n != nil {\n\t\t\tn.Serve(m)", "w.nodes[0]; n != nil {\n\t\t\tn.Serve(m)"},
			{"internal/node/relay.go", "= m.cfg.Group.ID, request.Serial", "= request.Group, request.Serial"},
		},
		test: test{"internal/worker", "TestWorkersDoNotAnswerForAnotherGroupOfTheirNumber"},
	},
	{
		name:  "a node hears only its own group",
		edits: []edit{{"internal/worker/worker.go", "w.byID[m.Group]; n != nil {\n\t\t\tn.Receive(m)", "w.nodes[0]; n != nil {\nn.Receive(m)"}},
		story: "another group acknowledges",
	},
	{
		name: "a courier knows a group by its ID and not its name",
		edits: []edit{{"internal/courier/courier.go", "\td := c.groups[g.ID]\n", `d := c.groups[g.ID]
			for _, known := range c.groups {
				if known.Name == g.Name {
					d = known
				}
			}
			`}},
		test: test{"internal/courier", "TestAGroupThatIsMadeAgainIsAnother"},
	},
	{
		name:  "a repeat of a bid wins only while no higher one has",
		edits: []edit{{"internal/shard/stamp.go", "granted == b && page.Incarnation == b.Incarnation", "granted == b"}},
		test:  test{"internal/shard", "TestARepeatOfABidThatHasWonTakesOneCall"},
	},
	{
		name:  "a multi-read checks the stamp too",
		edits: []edit{{"internal/shard/stamp.go", "p.check(r.Page.Boot, r.Err)", "r.Err"}},
		test:  test{"internal/shard", "TestADatabaseIsCheckedAgainWhenItChangesUnderAShard"},
	},
	{
		name:  "a damaged shard asks again once it has stopped",
		edits: []edit{{"internal/shard/damage.go", "if why := p.whyNeeded(ctx); why != nil {", "if why := p.whyNeeded(ctx); why != nil && damage == nil {"}},
		test:  test{"internal/shard", "TestAShardAsksAgainOnceItHasStoppedServing"},
	},

	// Raft.
	{
		name: "a vote is held until it is stored",
		edits: []edit{
			{replica, "\t\twait = true\n", ""},
			{replica, "wait = accepts(m) || head.Term < m.GetTerm()", "wait, _ = accepts(m), head"},
		},
		despite: []sim.Check{sim.StoredFirst},
		story:   "term never stored",
	},
	{
		name:  "an acknowledgment is held until it is stored",
		edits: []edit{{replica, "wait = accepts(m) || head.Term < m.GetTerm()", "wait = head.Term < m.GetTerm()"}},
	},
	{
		name: "a leader's own copy counts only once it is stored",
		edits: []edit{{replica, "wait = accepts(m) || head.Term < m.GetTerm()",
			"wait = accepts(m) && m.GetTo() != m.GetFrom() || head.Term < m.GetTerm()"}},
	},
	{
		name:  "a new worker remembers its vote",
		edits: []edit{{"internal/node/wal/log.go", "l := &Log{head: r.Head,", "r.Vote = 0\nl := &Log{head: r.Head,"}},
	},
	{
		name:  "a value carries all that is unconfirmed",
		edits: []edit{{"internal/node/wal/writer.go", "for _, earlier := range w.issued {", "for _, earlier := range w.issued[max(len(w.issued)-1, 0):] {"}},
	},

	// Reads.
	{
		name: "the read proof, against a majority of heartbeats",
		edits: []edit{{read, "\tupto := ri.cover()\n", `upto := ri.cover()
			began := l.now()
			l.replica.Heartbeat()
			l.job.Loop.After(4*time.Millisecond, func() {
				if l.quorumActive(l.now() - began) {
					ri.confirm(upto)
					ri.answer()
				}
			})
			if ri.timer.Reset(confirmRepeat); upto > 0 {
				return
			}
			`}},
		story: "zombies confirm a read",
	},
	{
		name:  "a suspect record proves no read",
		edits: []edit{{read, "case err != nil || !v.Trusted():", "case err != nil:"}},
		story: "wiped record confirms a read",
	},
	{
		name:  "a rolled-back record proves no read",
		edits: []edit{{read, "case err != nil || !v.Trusted():", "case err != nil || v.Joined == 0:"}},
		story: "rolled-back record confirms a read",
	},
	{
		name:  "a later term refutes a read, with or without a vote",
		edits: []edit{{read, "case v.Term > l.term:", "case v.Term > l.term && v.Vote != 0:"}},
		story: "later term with no vote confirms a read",
	},
	{
		name:  "a shared read that fails proves no read",
		edits: []edit{{"internal/worker/batcher.go", "done(r.Page, r.Err)", "done(r.Page, nil)"}},
		story: "failed shared reads confirm a read",
	},
	{
		name:  "stored terms prove only earlier reads",
		edits: []edit{{read, "ri.confirm(upto)\n", "ri.confirm(max(upto, ri.arrived))\n"}},
		story: "old terms prove a later read",
	},
	{
		name:  "an entry proves only earlier reads",
		edits: []edit{{leader, "l.readIndex.confirm(e.reads)", "l.readIndex.confirm(l.readIndex.arrived)"}},
		story: "old entry proves a later read",
	},
	{
		name:  "a leader counts once towards a read",
		edits: []edit{{read, "waiting, agreed := g.Size(), 0", "waiting, agreed := g.Size(), min(1, g.Size()-1)"}},
		story: "wiped record confirms a read",
	},
	{
		name:  "a new leader applies before it reads",
		edits: []edit{{read, "need: l.termStart", "need: l.replica.Commit"}},
	},

	// Following the history.
	{
		name:  "a follower's page waits for a confirmation, though it lists something",
		edits: []edit{{tail, "return w.Verb == mail.Tail ||", "return w.next <= l.applier.state.Index() ||"}},
		test:  test{"internal/verify/sim", "TestADeposedLeaderGivesNoShortPage"},
	},
	{
		name:  "an entry confirms only earlier followers",
		edits: []edit{{tail, "l.replica.Commit >= w.logIndex", "l.replica.Commit >= w.logIndex-1"}},
		test:  test{"internal/verify/sim", "TestADeposedLeaderGivesNoShortPage"},
	},
	{
		name:  "stored terms confirm only earlier followers",
		edits: []edit{{tail, "read: l.readIndex.arrived + 1", "read: l.readIndex.arrived"}},
		test:  test{"internal/verify/sim", "TestADeposedLeaderGivesNoShortPage"},
	},
	{
		name:  "a follower sees only what is committed",
		edits: []edit{{tail, "l.applier.committedIndex()", "l.applier.state.Index()"}},
	},
	{
		name:  "a new leader replays before it lists",
		edits: []edit{{tail, "if !l.replayed || !t.confirmed(w)", "if l.applier.state.Index() == 0 || !t.confirmed(w)"}},
	},
	{
		name:  "a follower shares only a request that was sent after it began",
		edits: []edit{{feeds, "case w.verb == mail.Follow && !w.asked:", "case false:"}},
		test:  test{"internal/courier", "TestALateFollowerWaitsForTheNextRequest"},
	},

	// Relayed calls.
	{
		name: "a relayed reply names its own courier",
		edits: []edit{
			{node, "type Node struct {\n", "type Node struct {\nrelayFor string\n"},
			{relay, "\tm.reached(\"request relayed\")\n", "m.relayFor = r.Courier\n"},
			{relay, "courier := r.Courier", "courier := n.relayFor"},
		},
		story: "one follower relays for two couriers",
	},

	// A leader's state runs ahead of the commit.
	{
		name:  "a write is answered only once it is committed",
		edits: []edit{{apply, "a.uncommitted[0].logIndex <= commit {", "a.uncommitted[0].logIndex <= commit+1 {"}},
	},
	{
		name:  "a read shows only what is committed",
		edits: []edit{{read, " || q.logIndex > l.replica.Commit {", " {"}},
		story: "read sees an entry that is never committed",
	},
	{
		name: "a read waits for the entries that it saw, however late",
		edits: []edit{
			{read, "\tq.number = ri.number()\n", "q.number, q.logIndex = ri.number(), ri.leader.log.Head().Last\n"},
			{read, "q.outcome, q.logIndex = o, s.LogIndex()", "q.outcome, q.logIndex = o, max(q.logIndex, q.need)"},
		},
	},
	{
		name:  "a read shows a retirement only once it is committed",
		edits: []edit{{read, "if o.Status == state.Overloaded {", "if o.Status == state.Overloaded || o.Status == state.Retired {"}},
		story: "read sees a retirement that is never committed",
	},
	{
		name: "a key is taken only once its first use is committed",
		edits: []edit{{leader, "\t\tcase o.Status == state.Failed:\n", `case o.Status == state.Reused:
			l.member.reply(request, mail.Reply{Verdict: mail.Answered, Outcome: o})
			e.writes, e.outcomes = append(e.writes, heldWrite{request, o}), append(e.outcomes, o)
			case o.Status == state.Failed:
			`}},
		story: "key taken by an entry that is never committed",
	},
	{
		name: "a leader steps down before it looks at the commit",
		edits: []edit{{"internal/node/member.go", "statusChanged(was replica.Status) {\n", `statusChanged(was replica.Status) {
			if m.leader != nil && !m.applier.broken {
				m.applier.releaseCommitted()
			}
			`}},
		story: "deposed by an append that overwrites",
	},
	{
		name:  "a leader that steps down sends no answer without its quotation",
		edits: []edit{{leader, "l.hearsay.held) {\n", "l.hearsay.held) {\nm.reply(w.request, mail.Reply{Verdict: mail.Answered, Outcome: w.outcome})\n"}},
	},
	{
		name:  "a failure is answered only after a commit",
		edits: []edit{{leader, "case o.Status == state.Overloaded:", "case o.Status == state.Overloaded, o.Status == state.Failed:"}},
		story: "deposed leader fails an acknowledged write",
	},
	{
		name:  "a snapshot holds only what is committed",
		edits: []edit{{apply, " && a.roots[0].LogIndex <= commit {", " {"}},
		story: "snapshot of an entry that is never committed",
	},
	{
		name:  "each snapshot waits for its own commit",
		edits: []edit{{apply, "a.log.SetRoot(a.roots[0])\n\t\ta.roots = a.roots[1:]", "a.log.SetRoot(a.roots[len(a.roots)-1])\na.roots = nil"}},
	},
	{
		name:  "a deposed leader drops its state",
		edits: []edit{{leader, "\tm.closeApplier()\n", "m.applier.uncommitted, m.applier.roots, m.applier.askedAt = nil, nil, m.now()+20*time.Second\n"}},
		story: "deposed leader is elected again",
	},
	{
		name:  "an heir applies only what is committed",
		edits: []edit{{apply, "end := a.replica.Commit\n", "end := a.log.Head().Last\n"}},
		story: "heir has an entry that is never committed",
	},

	// Programs.
	{
		name:  "a replay must match the digest",
		edits: []edit{{"internal/node/rsm/replay.go", "uint64(s.digest) != b.Digest && !mayDiverge {", "false {"}},
		story: "program changes without a version",
	},
	{
		name:  "an heir's replay must match it too",
		edits: []edit{{apply, "end := a.replica.Commit\n", "end := a.replica.Commit\nif a.leader == nil {\na.state.AcceptDivergence(end)\n}\n"}},
		story: "heir runs a changed program",
	},
	{
		name:  "a group is led only by its own machine",
		edits: []edit{{"internal/proto/state/release.go", "if r.Name == name {", "if true {"}},
		story: "wrong program",
	},
	{
		name:  "a snapshot remembers its version",
		edits: []edit{{eligibility, "max(head.Root.Version, e.m.cfg.Group.Version)", "e.m.cfg.Group.Version"}},
		story: "old program after an upgrade",
	},
	{
		name:  "a new leader goes on at the log's highest version",
		edits: []edit{{leader, "_, l.version = m.eligibility.versions()", "l.version, _ = m.eligibility.versions()"}},
		story: "new leader in the middle of an upgrade",
	},
	{
		name: "a waiver is for one log",
		edits: []edit{
			{eligibility, "logIndex != e.lastStamped() || logIndex == e.accepted {", "logIndex > e.lastStamped() || e.lastStamped() == e.accepted {"},
			{eligibility, "e.accepted, e.backoff, e.retryAt = logIndex, 0, 0", "e.accepted, e.backoff, e.retryAt = e.lastStamped(), 0, 0"},
		},
		story: "waiver for an earlier log",
	},
	{
		name:  "a waiver lapses",
		edits: []edit{{eligibility, "if e.accepted != e.lastStamped() {", "if false {"}},
		story: "waiver lapses",
	},

	// The state.
	{
		name:  "a machine gets a copy of its input",
		edits: []edit{{tx, "method(t, bytes.Clone(input))", "method(t, input)"}},
		test:  test{"internal/node/rsm", "TestAMachineMayChangeItsInput"},
	},
	{
		name:  "a machine gets a copy of a value",
		edits: []edit{{tx, "return bytes.Clone(value), value != nil", "return value, value != nil"}},
		test:  test{"internal/node/rsm", "TestAMachineMayChangeItsValues"},
	},
	{
		name:  "a machine gets copies from a scan",
		edits: []edit{{tx, "yield(string(key[n:]), bytes.Clone(value))", "yield(string(key[n:]), value)"}},
		test:  test{"internal/node/rsm", "TestAMachineMayChangeItsValues"},
	},
	{
		name:  "the state keeps a copy of a value",
		edits: []edit{{tx, "t.txn.Put(key, bytes.Clone(value))", "t.txn.Put(key, value)"}},
		test:  test{"internal/node/rsm", "TestAMachineMayChangeItsValues"},
	},
	{
		name:  "a caller gets a copy of an answer",
		edits: []edit{{"client.go", "bytes.Clone(o.Answer)", "o.Answer"}},
		test:  test{".", "TestCallersThatShareAReadDoNotShareItsAnswer"},
	},
	{
		name: "refusals are remembered",
		edits: []edit{
			{tx, "\tretiring bool\n", "\tretiring bool\nwrote bool\n"},
			{tx, "func (t *tx) mustWrite() {", "func (t *tx) mustWrite() {\nt.wrote = true"},
			{tx, "\t} else {\n\t\tt.txn.Put(t.receiptKey(", "} else if t.wrote {\nt.txn.Put(t.receiptKey("},
		},
	},
	{
		name:  "request IDs outlive a snapshot",
		edits: []edit{{"internal/node/lsm/flush.go", "if !f.dead.covers(r.key) {", "if !f.dead.covers(r.key) && KindOf(r.key) != 'a' {"}},
	},
	{
		name:  "receipts outlive the history",
		edits: []edit{{"internal/node/rsm/receipt.go", "txn.Put(tx.receiptKey(n.id.String()), encodeFullReceipt(n.body, n.outcome))", "txn.Put(tx.receiptKey(n.id.String()), nil)"}},
	},
	{
		name: "the receipt of a broken limit outlives the history",
		edits: []edit{{"internal/node/rsm/receipt.go", "\tif n.kept {\n", `if n.outcome.Status != state.Decided {
				txn.Put(tx.receiptKey(n.id.String()), nil)
			}
			if n.kept {
			`}},
		test: test{"internal/node/rsm", "TestABrokenLimitOutlivesTheHistory"},
	},
	{
		name:  "a volume is salvaged to its end",
		edits: []edit{{"internal/node/lsm/salvage.go", "t.active.salvaged = reached", "t.active.salvaged = s.last"}},
		test:  test{"internal/node/rsm", "TestALargeVolumeIsSalvagedWhole"},
	},
	{
		name:  "a flush trims only the history whose rows it has",
		edits: []edit{{"internal/node/lsm/checkpoint.go", "f.install(m)\n", "f.install(m)\nm.trim(t.active.salvaged)\n"}},
	},
	{
		name:  "kept commands outlive the history",
		edits: []edit{{"internal/node/rsm/receipt.go", "if n.kept {", "if false {"}},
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
		name:  "a gateway's clock is its machine's",
		edits: []edit{{"internal/node/member.go", "overhear(r.Wall, r.Host())", "overhear(r.Wall, 0)"}},
		story: "two wrong machines and a gateway on one",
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
		name:  "a follower finds an entry to know the log by",
		edits: []edit{{"internal/base/trail/trail.go", "err == nil && r.unanchored();", "false;"}},
		test:  test{"internal/base/trail", "TestAFollowerSkipsNothingInSilence"},
	},
	{
		name:  "a follower notices a new entry behind it",
		edits: []edit{{"internal/base/trail/trail.go", "< min(passed, from) {", "< min(passed, 0) {"}},
		test:  test{"internal/base/trail", "TestAFollowerSkipsNothingInSilence"},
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
		name:  "the index leaps after a restore",
		edits: []edit{{"internal/node/floor.go", "max(l.term, uint64(l.node.cfg.Restored))", "l.term"}},
		test:  test{"internal/verify/sim", "TestSeedsWhoseIndexesLeap"},
	},
	{
		name:  "a route's second life begins in a lifted term",
		edits: []edit{{"internal/keeper/provision/provision.go", "if inv.Reborn {", "if false {"}},
		test:  test{"internal/keeper/server", "TestAGroupThatMayHaveANamesakeBeginsInALiftedTerm"},
	},
	{
		name:  "an accepted loss is dated after the events before it",
		edits: []edit{{"internal/proto/state/floor.go", "case date >= last:", "case true:"}},
		test:  test{"internal/keeper/provision", "TestAClockThatIsBehindGivesNoIndexOutAgain"},
	},
	{
		name:  "a clock in the far future leaves room for later dates",
		edits: []edit{{"internal/proto/state/floor.go", "if date >= late {", "if false {"}},
		test:  test{"internal/proto/state", "TestNoClockGivesAnIndexAgainOrOneThatIsTooLarge"},
	},
	{
		name:  "a restore is dated after the events that its backup shows",
		edits: []edit{{"internal/proto/state/floor.go", "case date >= last:", "case true:"}},
		test:  test{"internal/cluster/backup", "TestARestoreByAClockThatIsBehindIsDatedAfterWhatItsBackupShows"},
	},
	{
		name:  "a booking's name has a mark",
		edits: []edit{{"ferrybook/ledger/ledger.go", "if tx.Version() >= 2 {", "if false {"}},
		test:  test{"ferrybook/ledger", "TestALostBookingsNameLeadsToNoOther"},
	},
	{
		name:  "a follower checks the last entry that it saw",
		edits: []edit{{"internal/base/trail/trail.go", " || !r.Same(page.Entries[0], *r.seen)", ""}},
		test:  test{"internal/base/trail", "TestAFollowerSkipsNothingInSilence"},
	},
	{
		name:  "a write that may be saved is not said to have failed",
		edits: []edit{{"internal/node/rsm/draft.go", "case refusal != nil && !s.tx.isNew:", "case false:"}},
		test:  test{"internal/node/rsm", "TestTheRetryOfASavedWriteNeverFailsForReadingTooMuch"},
	},
	{
		name:  "logged time that is far ahead runs on",
		edits: []edit{{"internal/node/loggedtime.go", "l.ahead = at-t > maxLead", "l.ahead = false"}},
		test:  test{"internal/verify/sim", "TestHoldsEndAfterLoggedTimeHasBeenDraggedAhead"},
	},
	{
		name:  "an idle group logs time that runs on",
		edits: []edit{{leader, "l.keepTimeLogged()", ""}},
		test:  test{"internal/verify/sim", "TestHoldsEndAfterLoggedTimeHasBeenDraggedAhead"},
	},

	// Bandwidth. These guard the promise of a leader within five seconds.
	{
		name:  "reads of tables are rationed",
		edits: []edit{{"internal/node/claim.go", "Scheduler: n.cfg.Scheduler,", ""}},
		test:  test{"internal/verify/sim", "TestAColdLeaderKeepsSelling"},
		speed: true,
	},
	{
		name:  "calls beyond the bandwidth are refused",
		edits: []edit{{"internal/node/lsm/txn.go", "case !x.admitted && x.backlog > allowance:", "case allowance < 0:"}},
		test:  test{"internal/verify/sim", "TestAColdLeaderKeepsSelling"},
		speed: true,
	},

	// Garbage.
	{
		name:    "a paused worker's deletes are fenced",
		edits:   []edit{{"internal/verify/sim/shard.go", "\tif err == nil {\n\t\terr = fence.Admit(", "if err == nil && len(c.batch.Deletes) == 0 {\nerr = fence.Admit("}},
		despite: []sim.Check{sim.NewestWriter},
		story:   "zombie collects garbage",
	},
	{
		name:  "tables are kept until a newer root is stored",
		edits: []edit{{"internal/node/lsm/shelf.go", "stored, ripe := s.editions[0].number, false", "stored, ripe := s.latest, false"}},
	},
	{
		name:  "the log is trimmed only behind a stored root",
		edits: []edit{{"internal/node/wal/writer.go", "head := w.confirmed.head\n", "head := w.log.head\n"}},
	},
	{
		name: "a deleted table is not copied again",
		edits: []edit{{"internal/node/lsm/copy.go",
			"if s.deleted[id] || slices.ContainsFunc(slices.Concat(c.lacking, c.bundles), func(t table) bool { return s.deleted[t.id] }) {", "if _ = id; false {"}},
		test: test{"internal/node/rsm", "TestADeletedTableIsNotCopiedUnderTheSameClaim"},
	},
	{
		name:  "a table whose delete failed is not counted on",
		edits: []edit{{"internal/node/lsm/shelf.go", "st.present = !s.deleted[id]", "st.present = true"}},
		test:  test{"internal/node/rsm", "TestATableWhoseDeleteFailedIsNotCountedOn"},
	},
	{
		name:  "a volume stays while a bundle covers it",
		edits: []edit{{"internal/node/lsm/bundle.go", "case bs.cover(id, known), s.held", "case bs.cover(id, known) && false, s.held"}},
		test:  test{"internal/node/rsm", "TestABundledHistoryAgreesWithModelThroughFaults"},
	},
	{
		name:  "a bundle is copied with its volumes",
		edits: []edit{{"internal/node/lsm/copy.go", "case isBundle(t.id):", "case false:"}},
		test:  test{"internal/node/rsm", "TestABundledHistoryAgreesWithModelThroughFaults"},
	},
	{
		name:  "a claim that has bundled or unbundled a series deletes none of it",
		edits: []edit{{"internal/node/lsm/bundle.go", "s.held[id.Maker] && !s.deleted[id]:", "false:"}},
		test:  test{"internal/node/rsm", "TestABundledHistoryAgreesWithModelThroughFaults"},
	},

	// Rejoining.
	{
		name:  "a suspect keeps its snapshot only if its log has the end of the other's",
		edits: []edit{{"internal/node/wal/log.go", "l.Term(root.LogIndex) == root.Term\n}\n\n// Follow", "true\n}\n\n// Follow"}},
		test:  test{"internal/node/wal", "TestALogFollowsOnlyOneThatItMeets"},
	},
	{
		name:  "a suspect keeps its snapshot only if the other's log has the end of that",
		edits: []edit{{"internal/node/wal/log.go", "if rest[covered-1].Term != own.Term {", "if false {"}},
		test:  test{"internal/node/wal", "TestALogFollowsOnlyOneThatItMeets"},
	},
	{
		name:  "a lost record does not keep its snapshot",
		edits: []edit{{"internal/node/wal/log.go", "if l.head.Lost() || root.LogIndex > l.head.Last {", "if root.LogIndex > l.head.Last {"}},
		test:  test{"internal/node/wal", "TestALogFollowsOnlyOneThatItMeets"},
	},
	{
		name:    "a restarted record is suspect",
		edits:   []edit{{"internal/node/wal/value.go", "Epoch(uint64(boot) ^ s.Repair)", "Epoch(2 ^ s.Repair)"}},
		despite: []sim.Check{sim.OneVote},
	},
	{
		name:  "witnesses are trusted, or all",
		edits: []edit{{rejoin, "if v.Boot != 0 && v.Trusted() {", "if v.Boot != 0 {"}, {rejoin, "(vs[n].Trusted() || !r.trustedMajority(vs))", "true"}},
		story: "suspects as witnesses",
	},
	{
		name: "a rolled-back record is no witness",
		edits: []edit{
			{rejoin, "if v.Boot != 0 && v.Trusted() {", "if v.Boot != 0 && v.Joined != 0 {"},
			{rejoin, "(vs[n].Trusted() || !r.trustedMajority(vs))", "(vs[n].Joined != 0 || !r.trustedMajority(vs))"},
		},
		story: "rolled-back witnesses",
	},
	{
		name:  "a rejoin raises the term",
		edits: []edit{{rejoin, "r.first, r.target = vs, term+1", "r.first, r.target = vs, term"}},
		story: "acknowledgment forgotten",
	},
	{
		name:  "a rejoin waits for that term",
		edits: []edit{{rejoin, "case v.Term < r.target:", "case false:"}},
		story: "acknowledgment forgotten",
	},
	{
		name: "a rejoin reads the logs after that",
		edits: []edit{{rejoin, "\tbest, term := r.best(vs)\n\thasBest :=", `_, term := r.best(vs)
			best, _ := r.best(r.first)
			hasBest :=`}},
		story: "acknowledgment forgotten",
	},
	{
		name:  "a rejoin copies the best log",
		edits: []edit{{rejoin, "r.Log.Reset(loaded.Root, loaded.Entries)", ""}},
	},
	{
		name: "the best log is the latest, not the longest",
		edits: []edit{
			{rejoin, "!head.IsUpToDate(vs[n].Head)", "head.Last < vs[n].Last"},
			{rejoin, "loaded.IsUpToDate(vs[best].Head)", "loaded.Last >= vs[best].Last"},
		},
		story: "longer log of an older term",
	},
	{
		name: "the loaded log is judged again",
		edits: []edit{
			{rejoin, "from != 0 && r.offersLog(vs, from) && loaded.IsUpToDate(vs[best].Head)", "from != 0"},
			{rejoin, "\t\t\tvs[best] = rec.View\n", ""},
		},
		story: "best witness wiped before its load",
	},
	{
		name:  "a damaged majority stays down",
		edits: []edit{{rejoin, "vs[n].Boot != 0 && vs[n].Lost()", "vs[n].Boot != 0 && vs[n].Lost() && !vs[n].Abandoned()"}},
		story: "majority damaged",
	},
	{
		name:  "an empty majority stays down",
		edits: []edit{{rejoin, "vs[n].Boot != 0 && vs[n].Lost()", "vs[n].Boot != 0 && vs[n].Abandoned()"}},
		story: "majority unmounted",
	},
	{
		name:  "storing a term does not make an empty record whole",
		edits: []edit{{"internal/node/wal/value.go", "{ return s.Joined == 0 }", "{ return s.Joined == 0 && (s.Term == 0 || s.Repair != 0) }"}},
		story: "majority unmounted",
	},
	{
		name:  "a worker remembers what its record held",
		edits: []edit{{claim, "n.checkAgainstMemory(r)", ""}},
		story: "majority goes back under its workers",
	},
	{
		name:  "a worker mends its record from memory",
		edits: []edit{{claim, "case n.log.Mend(n.had):", "case false:"}},
		test:  test{"internal/verify/sim", "TestStory/majority is mended from memory"},
	},
	{
		name:  "only a record of the same epoch is mended",
		edits: []edit{{"internal/node/wal/log.go", "had == nil || had.head.Joined != l.head.Joined", "had == nil"}},
		test:  test{"internal/node/wal", "TestOnlyAPrefixFromTheSameEpochIsMended"},
	},
	{
		name:  "only a prefix is mended",
		edits: []edit{{"internal/node/wal/log.go", " || had.Term(last) != l.head.LastTerm", ""}},
		test:  test{"internal/node/wal", "TestOnlyAPrefixFromTheSameEpochIsMended"},
	},
	{
		name:  "a mended log fits one write",
		edits: []edit{{"internal/node/wal/log.go", "l.tail+weigh(had.entries[last-had.start:]...) > MaxTail", "false"}},
		test:  test{"internal/node/wal", "TestAMendedLogFitsOneWrite"},
	},
	{
		name:  "a lost record is given a memo",
		edits: []edit{{claim, "n.log.Remember(n.had, r.Memos)", ""}},
		story: "only followers remember",
	},
	{
		name:  "a worker keeps its place until it has had time to store its memo",
		edits: []edit{{"internal/keeper/spare.go", "n.memoBy = now + health.Absence", "n.memoBy = 0"}},
		test:  test{"internal/verify/sim", "TestNoOlderWorkerMakesRoomBeforeItsMemoIsStored"},
	},
	{
		name:  "a node is shown as well only once its rejoin is stored",
		edits: []edit{{node, "if n.refilling {", "if false {"}},
		test:  test{"internal/verify/sim", "TestANodeIsNotShownAsRefilledBeforeItsDiskIs"},
	},
	{
		name:  "even if its mark of the loss is not stored either",
		edits: []edit{{claim, "stored.Joined != n.log.Head().Joined", "stored.Lost()"}},
		test:  test{"internal/verify/sim", "TestANodeIsNotShownAsRefilledBeforeItsMarkIsStored"},
	},
	{
		name:  "a worker that is needed asks its shard before it makes room",
		edits: []edit{{"internal/keeper/room.go", "k.sendAway(s, true)", "k.sendAway(s, false)"}},
		test:  test{"internal/verify/sim", "TestNoWorkerMakesRoomJustAfterItsShardHasRestarted"},
	},
	{
		name:  "a worker that is needed stays if its shard does not answer",
		edits: []edit{{"internal/node/node.go", "err == nil && stored >= due", "stored >= due"}},
		test:  test{"internal/verify/sim", "TestNoWorkerMakesRoomJustAfterItsShardHasDied"},
	},
	{
		name:  "a worker remembers until its memo is stored",
		edits: []edit{{claim, "case r.Lost():", "case r.Lost():\ndefer func() { n.had = n.had.WithoutLog() }()"}},
		story: "shards restart again before the memo",
	},
	{
		name:  "a leader answers no courier that knows of an entry which it lacks",
		edits: []edit{{"internal/node/hearsay.go", "lacks, ok := h.lacks(p)", "lacks, ok := false, true"}},
		test:  test{"internal/verify/sim", "TestAGatewayThatKnowsOfALostWriteStopsTheRoute"},
	},
	{
		name:  "an idle courier says what it knows",
		edits: []edit{{"internal/courier/remind.go", "range c.witnessed {", "range c.witnessed[:0] {"}},
		test:  test{"internal/verify/sim", "TestAGatewayThatKnowsOfALostWriteNeedsNoCall"},
	},
	{
		name:  "an answer waits until the history has been checked",
		edits: []edit{{leader, "o.Status != state.Overloaded && !l.hearsay.admits(request.Committed)", "false"}},
		test:  test{"internal/verify/sim", "TestALostWriteIsMissedBehindNoSnapshot"},
	},
	{
		name:  "an entry is known by its time too",
		edits: []edit{{"internal/node/hearsay.go", "case p.At == 0, h.found[p],", "case true,"}},
		test:  test{"internal/verify/sim", "TestALostWriteIsMissedInNoTermThatIsWonAgain"},
	},
	{
		name:  "a decision that is missing from the history is a loss",
		edits: []edit{{"internal/node/rsm/history.go", "if decided {", "if false {"}},
		test:  test{"internal/verify/sim", "TestATickInThePlaceOfALostWriteIsSeenBehindASnapshot"},
	},
	{
		name:  "but not after an accepted divergence",
		edits: []edit{{"internal/node/rsm/history.go", "!txn.Missed() && txn.Get(divergedKey(index)) == nil", "!txn.Missed()"}},
		test:  test{"internal/verify/sim", "TestAGatewayDoesNotDisputeAnAcceptedDivergence"},
	},
	{
		name:  "behind a trim, a receipt that is missing is a loss",
		edits: []edit{{"internal/node/hearsay.go", `ok && !lacks && p.ID != ""`, "false"}},
		test:  test{"internal/verify/sim", "TestALostWriteIsSeenBehindATrim"},
	},
	{
		name:  "a retired scope needs no receipt",
		edits: []edit{{"internal/node/rsm/history.go", "retired := s.tx.retired()", "retired := false"}},
		test:  test{"internal/verify/sim", "TestAGatewayDoesNotDisputeATrim"},
	},
	{
		name:  "an accepted divergence may have undone a receipt",
		edits: []edit{{"internal/node/rsm/history.go", "first.At != at) && txn.Get(divergedKey(index)) == nil", "first.At != at)"}},
		test:  test{"internal/verify/sim", "TestAGatewayDoesNotDisputeADivergenceBehindATrim"},
	},
	{
		name:  "an accepted divergence excuses no other entry",
		edits: []edit{{tx, "dataKey+1), index)", "dataKey+1), 0)"}},
		test:  test{"internal/verify/sim", "TestALostWriteIsSeenAfterAnAcceptedDivergence"},
	},
	{
		name:  "a leader names the last decision in its snapshot",
		edits: []edit{{"internal/node/hearsay.go", "return a.state.Name(w)", "return w, true"}},
		test:  test{"internal/verify/sim", "TestALostWriteIsSeenThoughItsLeaderBeganWithASnapshot"},
	},
	{
		name:  "its answers wait for that name",
		edits: []edit{{"internal/node/hearsay.go", "l.written(); !named {", "l.written(); !named && false {"}},
		test:  test{"internal/verify/sim", "TestAFirstAnswerNamesTheLastDecisionInASnapshot"},
	},
	{
		name:  "a trim leaves that name in the state",
		edits: []edit{{"internal/node/rsm/receipt.go", "if index == s.tree.LastStored() {", "if false {"}},
		test:  test{"internal/verify/sim", "TestALostSnapshotIsSeenBesideATrim"},
	},
	{
		name:  "a decision that a divergence has made is not named",
		edits: []edit{{"internal/node/rsm/history.go", "if txn.Get(divergedKey(index)) == nil && data", "if data"}},
		test:  test{"internal/node/rsm", "TestASnapshotsLastDecisionIsNamedUnlessItDiverged"},
	},
	{
		name:  "a follower passes a reminder on",
		edits: []edit{{"internal/courier/remind.go", " Via: d.toRemind,", ""}},
		test:  test{"internal/verify/sim", "TestAGatewayThatKnowsOfALostWriteNeedsNoCall"},
	},
	{
		name:  "a replaced worker says what it knew",
		edits: []edit{{"internal/node/hearsay.go", "if n.knew.LogIndex == 0 {", "if true {"}},
		test:  test{"internal/verify/sim", "TestAPausedWorkerThatKnowsOfALostWriteStopsTheRoute"},
	},
	{
		name:  "the followers of such a leader mark their records as lost",
		edits: []edit{{"internal/node/member.go", "m.markBehind()", ""}},
		test:  test{"internal/verify/sim", "TestAGatewayThatKnowsOfALostWriteStopsTheRoute"},
	},
	{
		name:  "a memo stays while its record is lost",
		edits: []edit{{"internal/node/wal/writer.go", "v.sequence == memoSequence && head.Lost()", "false"}},
		story: "memo outlives its worker",
	},
	{
		name:  "a gap that a memo shows stops the route",
		edits: []edit{{rejoin, "return m.ShowsGap(vs[:])", "return false"}, {"internal/node/wal/memo.go", "return !ok && ", "return false && !ok && "}},
		story: "memo shows a gap",
	},
	{
		name:  "a memo that cannot be taken stops the route",
		edits: []edit{{"internal/node/wal/memo.go", "return !ok && ", "return false && !ok && "}},
		test:  test{"internal/keeper/provision", "TestAMemoThatDoesNotJoinTheLogStopsTheGroup"},
	},
	{
		name:  "a memo is cut to fit one write",
		edits: []edit{{"internal/node/wal/memo.go", "size > maxMemo;", "size < 0;"}},
		test:  test{"internal/keeper/provision", "TestALogThatNoWriteHoldsLeavesAMemo"},
	},
	{
		name:  "a part of a value lands under a cover",
		edits: []edit{{"internal/node/wal/parts.go", "partAt), cover.item(partition, coverAt)}", "partAt), cover.item(partition, coverAt)}[:1]"}},
		test:  test{"internal/node/wal", "TestRecoveryAtEveryStepOfALogInParts"},
	},
	{
		name:  "a cover hides no value",
		edits: []edit{{"internal/node/wal/parts.go", "return len(w.issued) > 0 &&", "return len(w.parts) > 0 &&"}},
		test:  test{"internal/node/wal", "TestRecoveryAtEveryStepOfALogInParts"},
	},
	{
		name:  "a value waits for each of its parts",
		edits: []edit{{"internal/node/wal/parts.go", "left == len(w.parts) {", "len(w.parts) > 0 {"}},
		test:  test{"internal/node/wal", "TestRecoveryAtEveryStepOfALogInParts"},
	},
	{
		name:  "a value's parts are not trimmed",
		edits: []edit{{"internal/node/wal/writer.go", "whole = whole && v.id != w.confirmed.first", ""}},
		test:  test{"internal/node/wal", "TestRecoveryAtEveryStepOfALogInParts"},
	},
	{
		name:  "a part is not salvaged as a record",
		edits: []edit{{"internal/node/wal/parts.go", "part.Repair, part.Last = 1,", "part.Repair, part.Last = 0,"}},
		test:  test{"internal/node/wal", "TestAPartIsNotTakenForWhatAnAbandonedRecordHeld"},
	},
	{
		name:  "the most up to date memo is the one that is taken",
		edits: []edit{{"internal/node/rejoin/memos.go", "!ok || !best.IsUpToDate(m.Head)", "!ok"}},
		test:  test{"internal/keeper/provision", "TestAnOlderMemoDoesNotShutOutANewerOne"},
	},
	{
		name:  "a memo from before an accepted loss does not count",
		edits: []edit{{"internal/node/wal/memo.go", "!v.Lost() && v.Era == m.Era", "true"}},
		test:  test{"internal/node/wal", "TestAMemoCountsOnlyInItsEra"},
	},
	{
		name:  "a memo extends only a log that it joins",
		edits: []edit{{"internal/node/wal/memo.go", " || l.Term(seam) != m.term(seam)", ""}},
		test:  test{"internal/node/wal", "TestALogIsExtendedFromAMemo"},
	},
	{
		name:  "a memo never makes a log less up to date",
		edits: []edit{{"internal/node/wal/memo.go", "!ok || l.head.IsUpToDate(m.Head)", "!ok"}},
		test:  test{"internal/node/wal", "TestALogIsExtendedFromAMemo"},
	},
	{
		name:  "a record of another era is not mended",
		edits: []edit{{"internal/node/wal/log.go", "had.head.Era != l.head.Era", "false"}},
		test:  test{"internal/node/wal", "TestOnlyAPrefixFromTheSameEpochIsMended"},
	},
	{
		name:  "an intact record takes an acceptance's term with its era",
		edits: []edit{{"internal/node/wal/value.go", "if term > head.Term {", "if false {"}},
		story: "gap's acceptance is cut short",
	},
	{
		name:  "a leader that misses its majority reads the terms",
		edits: []edit{{"internal/node/leader.go", "if !l.quorumActive(health.Silence) {", "if false {"}},
		test:  test{"internal/verify/sim", "TestALeaderThatHearsNoPeerSoonStoresARejoinsTerm"},
	},
	{
		name:  "a leap of the term is not taken from a letter",
		edits: []edit{{"internal/node/era.go", "term <= m.replica.Term+maxTermLeap", "true"}},
		story: "acceptance begins no era",
	},
	{
		name:  "a record that is a leap behind proves no read",
		edits: []edit{{read, "v.Term+maxTermLeap < l.term", "false"}},
		story: "acceptance begins no era before a read",
	},
	{
		name:  "a letter from another era is dropped",
		edits: []edit{{"internal/node/era.go", "if !p.HasEra || era == m.era {", "if true {"}},
		test:  test{"internal/verify/sim", "TestAnOldDiskBringsARouteNearAPausedLeadersTerm"},
	},
	{
		name:  "a record of another era proves no read",
		edits: []edit{{read, "case v.Era != l.member.era:", "case false:"}},
		story: "old disk and a forgotten leader's read",
	},
	{
		name:  "an era is drawn at random",
		edits: []edit{{"internal/keeper/provision/provision.go", "Next(p.Loop.Rand().Uint64())", "Next(0)"}},
		story: "leader from between two acceptances",
	},
	{
		name:  "a lost record does not keep its era",
		edits: []edit{{rejoin, "r.Log.SetEra(r.era(vs))", "r.Log.SetEra(max(r.era(vs), r.Log.Head().Era))"}},
		story: "old disk of a higher era",
	},
	{
		name:  "an era is stored before it is named",
		edits: []edit{{"internal/node/era.go", "m.log.SetEra(v.Era)", "m.log.SetEra(v.Era)\nm.era = v.Era"}},
		story: "forgotten leader reads the era",
	},
	{
		name:  "an acceptance puts the intact records in its era",
		edits: []edit{{"internal/keeper/provision/provision.go", "return r.intact() && !r.Remembered() && !r.staysLost }", "return false }"}},
		story: "survivors hear a forgotten leader",
	},
	{
		name:  "a worker remembers until the record is stored as lost",
		edits: []edit{{"internal/node/wal/writer.go", " || w.Lacks(earlier) {", " {"}},
		story: "shards restart again before the mark",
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
		name:  "a rewrite that is asked for does not crowd out a memo",
		edits: []edit{{"internal/node/wal/log.go", "if l.memo == nil {", "if true {"}},
		test:  test{"internal/node/wal", "TestAMemoIsNotCrowdedOutByARewrite"},
	},
	{
		name:  "a rewrite of many values does not crowd out a memo",
		edits: []edit{{"internal/node/wal/writer.go", "maxValues && w.memo == nil", "maxValues"}},
		test:  test{"internal/node/wal", "TestAMemoIsNotCrowdedOutByARewrite"},
	},
	{
		name:  "the mark fences a worker that no new boot has",
		edits: []edit{{"internal/cluster/progress/disk.go", "if d.rebooted {", "if true {"}},
		test:  test{"internal/cluster/progress", "TestTheWorkerOfADatabaseThatGoesBackUnderItsBootIsFenced"},
	},
	{
		name:  "a record that cannot be read is marked as behind too",
		edits: []edit{{"internal/keeper/provision/behind.go", "err == nil && head.Lost() {", "err != nil || head.Lost() {"}},
		test:  test{"internal/keeper/provision", "TestARecordThatCannotBeReadIsMarkedToo"},
	},
	{
		name:  "an accepted loss goes on from a log that was only misread",
		edits: []edit{{"internal/keeper/provision/salvage.go", "if f == nil || f.Last == 0 {", "if true {"}},
		story: "log is misread for one start",
	},
	{
		name:  "a snapshot that is still on the disks is not given up",
		edits: []edit{{"internal/keeper/provision/salvage.go", "if gone {", "if gone || rest[0].Root.LogIndex > 0 {"}},
		story: "snapshot is misread for one start",
	},
	{
		name:  "a record names the table that its node missed",
		edits: []edit{{claim, "n.log.Blame(lost.Table)", ""}},
		test:  test{"internal/verify/sim", "TestATableThatTheNodesHaveMissedIsSearchedFirst"},
	},
	{
		name:  "a rejoin does not count on the table that its node missed",
		edits: []edit{{"internal/node/lsm/copy.go", " && !leadsTo(id, s.cfg.Missing)", ""}},
		test:  test{"internal/verify/sim", "TestATableThatTheNodesHaveMissedIsSearchedFirst"},
	},
	{
		name:  "the table that a node missed is searched however long that takes",
		edits: []edit{{"internal/node/lsm/census.go", "slices.Clone(c.blamed)", "[]state.TableID{}"}},
		test:  test{"internal/verify/sim", "TestATableThatTheNodesHaveMissedIsSearchedFirst"},
	},
	{
		name:  "an intact log is not offered if a table that it needs is gone",
		edits: []edit{{"internal/keeper/provision/salvage.go", " && len(blamed) == 0", ""}},
		test:  test{"internal/verify/sim", "TestAnIntactLogWhoseTableIsGoneIsNotOffered"},
	},
	{
		name:  "the record that takes what memos hold is the first in the new era",
		edits: []edit{{"internal/keeper/provision/provision.go", "return r.intact() && r.Remembered() }", "return r.intact() }"}},
		test:  test{"internal/keeper/provision", "TestAnEraThatSpreadsFromHalfAnAcceptanceShutsOutNoMemo"},
	},
	{
		name:  "a short read that may have missed something is not taken for the record",
		edits: []edit{{"internal/node/wal/read.go", "p.More || slices.ContainsFunc(p.Items, mayBeCut)", "false && slices.ContainsFunc(p.Items, mayBeCut)"}},
		test:  test{"internal/keeper/provision", "TestALongRecordIsReadWhole"},
	},
	{
		name:  "many losses are inspected again and accepted in batches",
		edits: []edit{{"internal/cluster/admin/losses.go", "slices.Chunk(losses, lossBatch)", "slices.Chunk(losses, lossBatch<<10)"}},
		test:  test{"internal/cluster/admin", "TestTheLastOfManyLossesIsInspectedAgainWhenItsTurnComes"},
	},
	{
		name:  "an inspection reads few records whole at once",
		edits: []edit{{"internal/keeper/provision/memos.go", "p.gate.enter(", "gate(nil).enter("}},
		test:  test{"internal/keeper/provision", "TestTheLossOfManyLongLogsIsAccepted"},
	},
	{
		name:  "what a shard has hung up on is inspected again in turn",
		edits: []edit{{"internal/keeper/provision/run.go", "return !down[shard]", "return down[shard] && hungUp[shard]"}},
		test:  test{"internal/keeper/provision", "TestManyLongLogsAreInspected"},
	},
	{
		name:  "an acceptance changes few records at once",
		edits: []edit{{"internal/keeper/provision/run.go", "gated(Provisioner.AcceptLoss)", "Provisioner.AcceptLoss"}},
		test:  test{"internal/keeper/provision", "TestTheLossOfManyLongLogsIsAccepted"},
	},
	{
		name:  "an acceptance makes no majority of records that lack the best log",
		edits: []edit{{"internal/keeper/provision/reserve.go", "room <= 0", "false"}},
		test:  test{"internal/verify/sim", "TestLogsThatAreLostJustAfterAnAcceptanceAreNotGivenUpInSilence"},
	},
	{
		name:  "nor does it leave such a majority of intact records",
		edits: []edit{{"internal/keeper/provision/provision.go", "ok && seen.staysLost &&", "ok && false &&"}},
		test:  test{"internal/keeper/provision", "TestAnAcceptanceLeavesNoMajorityOfIntactRecordsThatLackTheBestLog"},
	},
	{
		name:  "those records are marked before anything ends the wait",
		edits: []edit{{"internal/keeper/provision/provision.go", "slices.Insert(steps, 0,", "slices.Insert(steps, len(steps),"}},
		test:  test{"internal/keeper/provision", "TestAnAcceptanceThatIsRepeatedLeavesNoMajorityThatLacksTheBestLog"},
	},
	{
		name:  "a log whose snapshot is gone is not offered",
		edits: []edit{{"internal/keeper/provision/salvage.go", "if gone {", "if gone && false {"}},
		test:  test{"internal/verify/sim", "TestStory/snapshot is gone for good"},
	},
	{
		name:  "an accepted loss draws on memos",
		edits: []edit{{"internal/keeper/provision/memos.go", "if len(logs) == 0 {", "if true {"}},
		test:  test{"internal/keeper/provision", "TestAnAcceptedLossKeepsWhatMemosHold"},
	},
	{
		name:  "an accepted loss takes no memo from before an earlier one",
		edits: []edit{{"internal/keeper/provision/memos.go", " && m.Era >= l.Era", ""}},
		test:  test{"internal/keeper/provision", "TestAnAcceptedLossKeepsWhatMemosHold"},
	},
	{
		name:  "a log that is misread again is not emptied",
		edits: []edit{{"internal/keeper/provision/provision.go", "case found == Damaged && seen.salvaged && !seen.snapshotLost:", "case false:"}},
		test:  test{"internal/keeper/provision", "TestALogThatIsMisreadAgainIsNotEmptied"},
	},
	{
		name:  "a lost witness's log is not taken",
		edits: []edit{{rejoin, "r.counts(vs, n) && !vs[n].Lost()", "r.counts(vs, n)"}},
		test:  test{"internal/keeper/provision", "TestADiskFromBeforeAnAcceptedLossUndoesNothing"},
	},
	{
		name:  "a lost record does not keep its own log",
		edits: []edit{{rejoin, "(head.Lost() || !head.IsUpToDate(vs[n].Head))", "!head.IsUpToDate(vs[n].Head)"}},
		test:  test{"internal/keeper/provision", "TestADiskFromBeforeAnAcceptedLossUndoesNothing"},
	},
	{
		name:  "a lost record is given the term that its worker remembers",
		edits: []edit{{claim, "n.log.SetVote(n.had.Term(), 0)", ""}},
		story: "leader with no entry from before an accepted loss",
	},
	{
		name:  "the best log is provisioned first",
		edits: []edit{{"internal/keeper/provision/provision.go", "ok && best.lost() {", "ok && false {"}},
		test:  test{"internal/keeper/provision", "TestAnAcceptanceThatIsCutShortGivesUpNoMoreThanItSaid"},
	},
	{
		name:  "a rejoin that an acceptance overtakes starts again",
		edits: []edit{{rejoin, "if v.Joined != r.first[n].Joined && !v.Trusted() {", "if false {"}},
		story: "acceptance overtakes a search for memos",
	},
	{
		name:  "a slow copy of the catalog is waited for",
		edits: []edit{{"internal/catalog/copies.go", "if !patient && answered ==", "if answered =="}},
		test:  test{"internal/catalog", "TestASlowCopyKeepsARouteFromBeingBornAgain"},
	},
	{
		name:  "the copies are spread before the catalog's loss is accepted",
		edits: []edit{{"internal/catalog/client.go", "return NewCopies(c.cfg.Shards).Save(ctx, entries)", "return nil"}},
		test:  test{"internal/catalog", "TestACopyThatWasSpreadOutlastsItsShard"},
	},
	{
		name:  "the list is spread before the catalog's loss is accepted",
		edits: []edit{{"internal/cluster/admin/losses.go", "err := s.spreadCopies(ctx); err != nil", "err := ctx.Err(); err != nil"}},
		test:  test{"internal/cluster/admin", "TestEveryShardIsGivenTheListBeforeTheCatalogsLossIsAccepted"},
	},
	{
		name:  "a backup that is checked is judged by its dumps",
		edits: []edit{{"internal/cluster/backup/restore.go", "err != nil || len(m.allShards()) == 0", "true"}},
		test:  test{"internal/cluster/backup", "TestACheckDoesNotTakeTheManifestsWord"},
	},
	{
		name:  "a backup's lost values count against it",
		edits: []edit{{"internal/cluster/backup/records.go", "(!r.intactHead || r.lostValue)", "!r.intactHead"}},
		test:  test{"internal/cluster/backup", "TestARouteIsJudgedByItsDumps"},
	},
	{
		name:  "a file with no name confirms no write",
		edits: []edit{{"store/diskstore/folder.go", "err == nil && !os.SameFile(named, own)", "named == own"}},
		test:  test{"store/diskstore", "TestNoWriteIsConfirmedIntoAFileThatHasNoName"},
	},
	{
		name:  "a deleted file's values are copied out",
		edits: []edit{{"store/diskstore/rescue.go", "s.drain(deleted)", ""}},
		test:  test{"store/diskstore", "TestOlderFilesThatAreDeletedAreRescued"},
	},
	{
		name:  "a full disk takes the count for longer than any put",
		edits: []edit{{"store/diskstore/room.go", "s.look() >= s.needed()-s.sizes.reserve*5/8", "s.fitsMove()"}},
		test:  test{"store/diskstore", "TestAFullDiskTakesATermAndForLongerTheCount"},
	},
	{
		name:  "only the disks that were inspected are provisioned",
		edits: []edit{{"internal/keeper/provision/provision.go", "case c.Boot != seen.Boot:", "case false:"}},
		story: "creation held up until a loss",
	},
	{
		name:  "after an accepted loss, the empty records still rejoin",
		edits: []edit{{"internal/keeper/provision/provision.go", "log.Join(seen.joins(), max(term, former.Term))", "if term >= termMargin {\nlog.Join(r.Epoch(), max(term, r.Term))\n} else {\nlog.Join(wal.Provisioned, max(term, r.Term))\n}"}},
		story: "accepted loss keeps the logs that are left",
	},
	{
		name:  "a function is sent only to a table that most of its group's shards serve",
		edits: []edit{{"internal/keeper/server/table.go", "served < a.Group.Quorum()", "served < 1"}},
		test:  test{"internal/keeper/server", "TestATableIsNamedOnlyIfMostOfAGroupsShardsServeIt"},
	},
	{
		name:  "a keeper reinstates in each term before it saves the copies",
		edits: []edit{{"internal/keeper/server/catalog.go", "term != 0 && term == j.savedIn", "true"}},
		test:  test{"internal/keeper/server", "TestAKeeperThatMissedTheOutageSavesNoMemoryOverTheDisks"},
	},
	{
		name:  "only a group that is still pending is provisioned",
		edits: []edit{{"internal/keeper/server/provision.go", "\tpending = c.Known(catalog.Pending)\n", ""}},
		test:  test{"internal/keeper/server", "TestAGroupThatIsNoLongerPendingIsNotCreated"},
	},
	{
		name:  "a group that is made again has records of its own",
		edits: []edit{{"internal/proto/group/group.go", `"." + g.ID.String() + `, ""}},
		test:  test{"internal/keeper/server", "TestANewGroupSharesNoRecordWithAForgottenOne"},
	},
	{
		name:  "a name that only the copies know is not free",
		edits: []edit{{"internal/catalog/change.go", "if len(c.missing(names)) > 0 {", "if false {"}},
		test:  test{"internal/catalog", "TestAnEmptiedCatalogIsGivenItsGroupsAgain"},
	},
	{
		name:  "a deleted group holds its name until a majority is erased",
		edits: []edit{{"internal/keeper/server/erase.go", "silenced && e.Stage == ", "e.Stage == "}},
		test:  test{"internal/keeper/server", "TestANameIsFreeOnlyOnceAMajorityOfItsRecordsAreErased"},
	},
	{
		name:  "a record with no room for its date keeps it as a counter",
		edits: []edit{{"internal/keeper/server/erase.go", "provision.ClaimDate(ctx, shards, shard, partition, reached)", "ctx.Err()"}},
		test:  test{"internal/keeper/server", "TestARecordThatIsErasedFromADiskWithNoRoomKeepsItsDate"},
	},
	{
		name:  "a life is dated after what other shards know of the last",
		edits: []edit{{"internal/keeper/provision/reached.go", "max(inv.reached, spread), nil", "min(inv.reached, spread), nil"}},
		test:  test{"internal/keeper/server", "TestALifeIsDatedAfterOneWhoseShardsAreAllDown"},
	},
	{
		name:  "an erased record can never be claimed",
		edits: []edit{{"internal/keeper/server/erase.go", "Incarnation: store.LastIncarnation", "Incarnation: 1 << 32"}},
		test:  test{"internal/keeper/server", "TestANameIsFreeOnlyOnceAMajorityOfItsRecordsAreErased"},
	},
	{
		name:  "an eraser closes records only under the boots that it saw",
		edits: []edit{{"internal/keeper/server/erase.go", "b.Boot = s.boots[shard]", ""}},
		test:  test{"internal/keeper/server", "TestAnEraserThatIsHeldUpSparesAGroupThatHasGoneOn"},
	},
	{
		name:  "an eraser takes only the catalog's word",
		edits: []edit{{"internal/catalog/change.go", " || e.Stage != Deleting && e.Stage != Deleted", ""}},
		test:  test{"internal/keeper/server", "TestAnEraserThatIsHeldUpSparesAGroupThatHasGoneOn"},
	},
	{
		name:  "an eraser advances no entry that has been overruled",
		edits: []edit{{"internal/catalog/change.go", "opReinstate, []Entry{{", "opAdvance, []Entry{{"}},
		test:  test{"internal/keeper/server", "TestAnEraserThatIsHeldUpSparesAGroupThatHasGoneOn"},
	},
	{
		name:  "an eraser does not act on an old answer",
		edits: []edit{{"internal/keeper/server/erase.go", "time.Since(s.asked) > eraseWithin", "false"}},
		test:  test{"internal/keeper/server", "TestAnEraserThatIsHeldUpSparesAGroupWhoseShardsRanOn"},
	},
	{
		name:  "a bid for one boot reaches no other",
		edits: []edit{{"store/remote/remote.go", "case call.Bid.Boot != 0:", "case false:"}},
		test:  test{"store/remote", "TestABidForOneBootReachesNoOther"},
	},
	{
		name:  "a stale entry does not undo a deletion",
		edits: []edit{{"internal/catalog/machine.go", "listed.Stage < given.Stage", "listed.Stage != given.Stage"}},
		test:  test{"internal/catalog", "TestADeletedGroupNeverComesBack"},
	},
	{
		name:  "a reinstated group is not pending",
		edits: []edit{{"internal/catalog/machine.go", "given.Stage = max(given.Stage, Live)", ""}},
		test:  test{"internal/catalog", "TestAReinstatedGroupIsNeverPending"},
	},
	{
		name:  "a lost deletion is overruled before its route goes on",
		edits: []edit{{"internal/catalog/change.go", "chosen[i].Revision++", "_ = i"}},
		test:  test{"internal/cluster/admin", "TestALostDeletionNeverStrikesARouteThatHasGoneOn"},
	},
	{
		name:  "a closed record shows every term",
		edits: []edit{{"internal/node/rejoin/rejoin.go", "case v.Closed():", "case false:"}},
		test:  test{"internal/keeper/provision", "TestARejoinNeedsNoTermOfAClosedRecord"},
	},
	{
		name:  "a closed record offers no log",
		edits: []edit{{"internal/node/rejoin/rejoin.go", "v.Head = wal.Head{}", ""}},
		test:  test{"internal/keeper/provision", "TestNoRejoinTakesTheLogOfAClosedRecord"},
	},
	{
		name:  "a closed record takes no part in an acceptance",
		edits: []edit{{"internal/keeper/provision/provision.go", "inv.Records = open", ""}},
		test:  test{"internal/keeper/provision", "TestALossIsAcceptedBesideAClosedRecord"},
	},
	{
		name:  "a closed majority is never accepted",
		edits: []edit{{"internal/keeper/provision/provision.go", "len(open) < inv.Group.Quorum()", "false"}},
		test:  test{"internal/keeper/provision", "TestNoLossOfAnErasedGroupIsAccepted"},
	},
	{
		name:  "a closed record's counter is not remembered",
		edits: []edit{{"internal/keeper/queue.go", "if p.Incarnation == store.LastIncarnation {", "if false {"}},
		test:  test{"internal/keeper", "TestANodeWhoseRecordWasClosedIsStaffedOnItsNextDisk"},
	},
	{
		name:  "deleted groups are reaffirmed too",
		edits: []edit{{"internal/catalog/change.go", "e.Stage == Pending || !which(e)", "e.Stage != Live || !which(e)"}},
		test:  test{"internal/catalog", "TestADiskFromAHistoryThatWasGivenUpChangesNoGroup"},
	},
	{
		name:  "a keeper reaffirms what is older than a leap",
		edits: []edit{{"internal/catalog/change.go", "return c.reaffirm(ctx, isOlder)", "return nil"}},
		test:  test{"internal/catalog", "TestADiskFromAHistoryThatWasGivenUpChangesNoGroup"},
	},
	{
		name:  "nothing is reaffirmed by a keeper without every copy",
		edits: []edit{{"internal/catalog/change.go", "c.recallEvery(ctx)", "c.Recall(ctx)"}},
		test:  test{"internal/catalog", "TestNothingIsSettledWithoutEveryCopy"},
	},
	{
		name:  "an overruled deletion ends no reminders",
		edits: []edit{{"internal/catalog/client.go", "&& !overruled &&", "&& (true || overruled) &&"}},
		test:  test{"internal/catalog", "TestNobodyIsToldOfADeletionThatIsOverruled"},
	},
	{
		name:  "an undone deletion starts the reminders again",
		edits: []edit{{"internal/courier/remind.go", "d.deleted = false", ""}},
		test:  test{"internal/courier", "TestAGroupWhoseDeletionIsUndoneIsRemindedAgain"},
	},
	{
		name:  "a group that first answers after its deletion is reminded",
		edits: []edit{{"internal/courier/remind.go", "d.committed.LogIndex == 0 || !p.", "d.committed.LogIndex != 0 && !p."}},
		test:  test{"internal/courier", "TestAGroupThatFirstAnswersAfterItsDeletionIsUndoneIsReminded"},
	},
	{
		name:  "a displaced route whose records are there is preferred",
		edits: []edit{{"internal/cluster/admin/losses.go", "list.Prefer(preferred...)", ""}},
		test:  test{"internal/cluster/admin", "TestTheDisksDecideBetweenRoutesOfTwoHistories"},
	},
	{
		name:  "a memory displaces no group that is on the disks",
		edits: []edit{{"internal/catalog/displaced.go", "c.replace(void, disks)", ""}},
		test:  test{"internal/catalog", "TestAKeepersMemoryDisplacesNoGroupThatIsOnTheDisks"},
	},
	{
		name:  "no remembered group that has a record is forgotten",
		edits: []edit{{"internal/catalog/displaced.go", "return hasRecord[e.ID]", "return false"}},
		test:  test{"internal/catalog", "TestAKeeperForgetsNoGroupThatMayHaveARecord"},
	},
	{
		name:  "no displaced route is preferred to one whose records are there",
		edits: []edit{{"internal/cluster/admin/losses.go", "inv.Count(provision.Empty) < inv.Group.Size() || ", ""}},
		test:  test{"internal/cluster/admin", "TestTheDisksDecideBetweenRoutesOfTwoHistories"},
	},
	{
		name:  "no loss is accepted while the disks do not decide between two histories",
		edits: []edit{{"internal/cluster/admin/losses.go", "case len(shardsWithLog(inv)) == 0:", "case len(shardsWithLog(inv)) < 5:"}},
		test:  test{"internal/cluster/admin", "TestNoLossIsAcceptedOnDisksOfTwoHistories"},
	},
	{
		name:  "revisions rise across the catalog's loss",
		edits: []edit{{"internal/catalog/machine.go", ", Revision(c.tx.Now())*1000", ""}},
		test:  test{"internal/catalog", "TestTheCatalogOverrulesACopy"},
	},
	{
		name: "each loss starts a new epoch",
		edits: []edit{{"internal/node/wal/log.go", "l.head.Joined, l.head.Repair = 0, l.access.Loop.Rand().Uint64()|1", `fresh := l.access.Loop.Rand().Uint64() | 1
			if l.head.Joined = 0; l.head.Repair == 0 {
				l.head.Repair = fresh
			}`}},
		test: test{"internal/node/wal", "TestEachAbandonmentStartsANewEpoch"},
	},
	{
		name: "damage changes the epoch of a witness",
		edits: []edit{
			{rejoin, "v.Epoch() != r.first[n].Epoch()", "v.Boot != r.first[n].Boot"},
			{rejoin, "r.first[n].Joined && !v.Trusted()", "r.first[n].Joined && !v.Trusted() && !v.Abandoned()"}, // which would notice too
		},
		story: "two rollbacks and then damage",
	},
	{
		name:  "suspects witness only in unchanged epochs",
		edits: []edit{{rejoin, "if !r.trustedMajority(vs) && !r.sameEpochs(vs) {", "if false {"}},
		story: "three rollbacks in turn",
	},
	{
		name:  "votes are confirmed",
		edits: []edit{{ballot, "r.confirm(r.ballot)", "r.win(r.ballot)"}},
		story: "term reused",
	},
	{
		name:  "votes are confirmed, whatever led to the term",
		edits: []edit{{ballot, "r.confirm(r.ballot)", "r.win(r.ballot)"}},
		story: "leapfrog",
	},
	{
		name: "votes are confirmed only once a majority is in",
		edits: []edit{{ballot, "\tr.ballot.votes[vote.GetFrom()] = epoch\n", `
			wal.Peek(r.cfg.Record, group.Node(vote.GetFrom()), func(v wal.View, err error) {
				if err == nil && v.Epoch() == epoch && r.standing(vote.GetTerm()) {
					if r.ballot.votes[vote.GetFrom()] = epoch; r.carries(r.ballot) {
						r.win(r.ballot)
					}
				}
			})
			`}},
		story: "vote checked too soon",
	},
	{
		name:  "a rolled-back record confirms no vote",
		edits: []edit{{ballot, "v.Epoch() != b.votes[n]", "v.Joined != b.votes[n]"}},
		story: "rolled-back voter",
	},
	{
		name:  "a failed read confirms no vote",
		edits: []edit{{ballot, "if err != nil || v.Epoch() != b.votes[n] ||", "if err == nil && v.Epoch() != b.votes[n] ||"}},
		story: "epoch cannot be read",
	},
	{
		name:  "the winner's own vote is among them",
		edits: []edit{{ballot, " && b.votes[r.cfg.Record.Self] != 0", ""}},
		story: "winner is a zombie",
	},

	// Speed.
	{
		name:  "followers act on the keeper's word",
		edits: []edit{{node, "n.member.election.gone(other)", ""}},
		bound: "failover after a kill",
	},
	{
		name:  "followers test their leader on a nudge",
		edits: []edit{{"internal/node/member.go", "\t\t\tm.election.probeLeader()\n", ""}},
		bound: "failover after a pause",
	},
	{
		name:  "a stalled leader hands over",
		edits: []edit{{leader, "if l.node.stalled() && l.handover == nil {", "if false {"}},
		bound: "failover from a hung disk",
	},
	{
		name:  "a retired candidate ends its election",
		edits: []edit{{handover, "m.replica.Role != raft.StateCandidate ||", "raft.None == 0 ||"}},
		test:  test{"internal/verify/sim", "TestACandidateThatIsRetiredWinsAndHandsOver"},
	},
	{
		name:  "a new worker counts its shard's restart",
		edits: []edit{{"internal/node/claim.go", "if n.restarted == 0 && head.Joined != wal.Provisioned {", "if false {"}},
		test:  test{"internal/verify/sim", "TestANewWorkerCountsTheRestartOfItsShard"},
	},
	{
		name:  "the last worker to know of a write keeps its place",
		edits: []edit{{"internal/keeper/spare.go", "return n.hasClaimed() && (k.missesShard(", "return false && (k.missesShard("}},
		test:  test{"internal/verify/sim", "TestNoWorkerThatAloneKnowsOfAWriteMakesRoom"},
	},
	{
		name:  "a retiring leader hands over",
		edits: []edit{{handover, "if m.leader == nil && m.replica.Role != raft.StateCandidate || m.cfg.Group.Size() == 1 || m.stalled() {", "if _ = raft.None; true {"}},
		bound: "handover",
	},
	{
		name:  "a retiring leader does not wait long for an heir",
		edits: []edit{{handover, "return health.Handover(m.StoreLatency())", "return 10 * health.Handover(m.StoreLatency())"}},
		bound: "retirement with no heir",
	},
	{
		name:  "entries are paced",
		edits: []edit{{leader, "l.pace = l.paceAfter(len(e.writes))", "l.pace = 0"}},
		bound: "store calls for a crowd",
	},
	{
		name:  "a zombie's rejections are not answered",
		edits: []edit{{replica, "if m.GetReject() && m.GetTerm() == r.Term && m.GetIndex() <= r.matched(m.GetFrom()) {", "if false {"}},
		bound: "mail for two zombies",
	},
}
