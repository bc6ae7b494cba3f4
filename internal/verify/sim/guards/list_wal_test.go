package guards

import "github.com/ferrybook/mayfly/internal/verify/sim"

// The guards of a node's log.
var walGuards = []guard{
	{
		name:  "a record that is behind counts as lost",
		edits: []edit{{"internal/node/wal/value.go", "head.Joined, head.Repair = 0, 0", "head.Repair = 0"}},
		test:  test{"internal/keeper/provision", "TestARecordThatIsMarkedLostKeepsItsLog"},
	},
	{
		name:  "a load does not span a restart",
		edits: []edit{{"internal/node/wal/read.go", "case l.boot != 0 && l.boot != p.Boot:", "case false:"}},
		test:  test{"internal/node/wal", "TestLoadDoesNotSpanARestart"},
	},
	{
		name:  "a new worker remembers its vote",
		edits: []edit{{"internal/node/wal/log.go", "l := &Log{head: r.Head,", "r.Vote = 0\nl := &Log{head: r.Head,"}},
	},
	{
		name:  "a value carries all that is unconfirmed",
		edits: []edit{{"internal/node/wal/writer.go", "for _, earlier := range w.issued {", "for _, earlier := range w.issued[max(len(w.issued)-1, 0):] {"}},
	},
	{
		name:  "the log is trimmed only behind a stored root",
		edits: []edit{{"internal/node/wal/writer.go", "head := w.confirmed.head\n", "head := w.log.head\n"}},
	},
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
		name:  "storing a term does not make an empty record whole",
		edits: []edit{{"internal/node/wal/value.go", "{ return s.Joined == 0 }", "{ return s.Joined == 0 && (s.Term == 0 || s.Repair != 0) }"}},
		story: "majority unmounted",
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
		name:  "a memo stays while its record is lost",
		edits: []edit{{"internal/node/wal/writer.go", "v.sequence == memoSequence && head.Lost()", "false"}},
		story: "memo outlives its worker",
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
		name:  "a worker remembers until the record is stored as lost",
		edits: []edit{{"internal/node/wal/writer.go", " || w.Lacks(earlier) {", " {"}},
		story: "shards restart again before the mark",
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
		name:  "a short read that may have missed something is not taken for the record",
		edits: []edit{{"internal/node/wal/read.go", "p.More || slices.ContainsFunc(p.Items, mayBeCut)", "false && slices.ContainsFunc(p.Items, mayBeCut)"}},
		test:  test{"internal/keeper/provision", "TestALongRecordIsReadWhole"},
	},
	{
		name: "each loss starts a new epoch",
		edits: []edit{{"internal/node/wal/log.go", "l.head.Joined, l.head.Repair = 0, l.access.Loop.Rand().Uint64()|1", `fresh := l.access.Loop.Rand().Uint64() | 1
			if l.head.Joined = 0; l.head.Repair == 0 {
				l.head.Repair = fresh
			}`}},
		test: test{"internal/node/wal", "TestEachAbandonmentStartsANewEpoch"},
	},
}
