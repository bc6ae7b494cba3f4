package guards

// The guards of a rejoin.
var rejoinGuards = []guard{
	{
		name:  "witnesses are trusted, or all",
		edits: []edit{{"internal/node/rejoin/rejoin.go", "if v.Boot != 0 && v.Trusted() {", "if v.Boot != 0 {"}, {"internal/node/rejoin/rejoin.go", "(vs[n].Trusted() || !r.trustedMajority(vs))", "true"}},
		story: "suspects as witnesses",
	},
	{
		name: "a rolled-back record is no witness",
		edits: []edit{
			{"internal/node/rejoin/rejoin.go", "if v.Boot != 0 && v.Trusted() {", "if v.Boot != 0 && v.Joined != 0 {"},
			{"internal/node/rejoin/rejoin.go", "(vs[n].Trusted() || !r.trustedMajority(vs))", "(vs[n].Joined != 0 || !r.trustedMajority(vs))"},
		},
		story: "rolled-back witnesses",
	},
	{
		name:  "a rejoin raises the term",
		edits: []edit{{"internal/node/rejoin/rejoin.go", "r.first, r.target = vs, term+1", "r.first, r.target = vs, term"}},
		story: "acknowledgment forgotten",
	},
	{
		name:  "a rejoin waits for that term",
		edits: []edit{{"internal/node/rejoin/rejoin.go", "case v.Term < r.target:", "case false:"}},
		story: "acknowledgment forgotten",
	},
	{
		name: "a rejoin reads the logs after that",
		edits: []edit{{"internal/node/rejoin/rejoin.go", "\tbest, term := r.best(vs)\n\thasBest :=", `_, term := r.best(vs)
			best, _ := r.best(r.first)
			hasBest :=`}},
		story: "acknowledgment forgotten",
	},
	{
		name:  "a rejoin copies the best log",
		edits: []edit{{"internal/node/rejoin/rejoin.go", "r.Log.Reset(loaded.Root, loaded.Entries)", ""}},
	},
	{
		name: "the best log is the latest, not the longest",
		edits: []edit{
			{"internal/node/rejoin/rejoin.go", "!head.IsUpToDate(vs[n].Head)", "head.Last < vs[n].Last"},
			{"internal/node/rejoin/rejoin.go", "loaded.IsUpToDate(vs[best].Head)", "loaded.Last >= vs[best].Last"},
		},
		story: "longer log of an older term",
	},
	{
		name: "the loaded log is judged again",
		edits: []edit{
			{"internal/node/rejoin/rejoin.go", "from != 0 && r.offersLog(vs, from) && loaded.IsUpToDate(vs[best].Head)", "from != 0"},
			{"internal/node/rejoin/rejoin.go", "\t\t\tvs[best] = rec.View\n", ""},
		},
		story: "best witness wiped before its load",
	},
	{
		name:  "a damaged majority stays down",
		edits: []edit{{"internal/node/rejoin/rejoin.go", "vs[n].Boot != 0 && vs[n].Lost()", "vs[n].Boot != 0 && vs[n].Lost() && !vs[n].Abandoned()"}},
		story: "majority damaged",
	},
	{
		name:  "an empty majority stays down",
		edits: []edit{{"internal/node/rejoin/rejoin.go", "vs[n].Boot != 0 && vs[n].Lost()", "vs[n].Boot != 0 && vs[n].Abandoned()"}},
		story: "majority unmounted",
	},
	{
		name:  "a gap that a memo shows stops the route",
		edits: []edit{{"internal/node/rejoin/rejoin.go", "return m.ShowsGap(vs[:])", "return false"}, {"internal/node/wal/memo.go", "return !ok && ", "return false && !ok && "}},
		story: "memo shows a gap",
	},
	{
		name:  "the most up to date memo is the one that is taken",
		edits: []edit{{"internal/node/rejoin/memos.go", "!ok || !best.IsUpToDate(m.Head)", "!ok"}},
		test:  test{"internal/keeper/provision", "TestAnOlderMemoDoesNotShutOutANewerOne"},
	},
	{
		name:  "a lost record does not keep its era",
		edits: []edit{{"internal/node/rejoin/rejoin.go", "r.Log.SetEra(r.era(vs))", "r.Log.SetEra(max(r.era(vs), r.Log.Head().Era))"}},
		story: "old disk of a higher era",
	},
	{
		name:  "a lost witness's log is not taken",
		edits: []edit{{"internal/node/rejoin/rejoin.go", "r.counts(vs, n) && !vs[n].Lost()", "r.counts(vs, n)"}},
		test:  test{"internal/keeper/provision", "TestADiskFromBeforeAnAcceptedLossUndoesNothing"},
	},
	{
		name:  "a lost record does not keep its own log",
		edits: []edit{{"internal/node/rejoin/rejoin.go", "(head.Lost() || !head.IsUpToDate(vs[n].Head))", "!head.IsUpToDate(vs[n].Head)"}},
		test:  test{"internal/keeper/provision", "TestADiskFromBeforeAnAcceptedLossUndoesNothing"},
	},
	{
		name:  "a rejoin that an acceptance overtakes starts again",
		edits: []edit{{"internal/node/rejoin/rejoin.go", "if v.Joined != r.first[n].Joined && !v.Trusted() {", "if false {"}},
		story: "acceptance overtakes a search for memos",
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
		name: "damage changes the epoch of a witness",
		edits: []edit{
			{"internal/node/rejoin/rejoin.go", "v.Epoch() != r.first[n].Epoch()", "v.Boot != r.first[n].Boot"},
			{"internal/node/rejoin/rejoin.go", "r.first[n].Joined && !v.Trusted()", "r.first[n].Joined && !v.Trusted() && !v.Abandoned()"}, // which would notice too
		},
		story: "two rollbacks and then damage",
	},
	{
		name:  "suspects witness only in unchanged epochs",
		edits: []edit{{"internal/node/rejoin/rejoin.go", "if !r.trustedMajority(vs) && !r.sameEpochs(vs) {", "if false {"}},
		story: "three rollbacks in turn",
	},
}
