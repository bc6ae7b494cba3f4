package guards

import "github.com/ferrybook/mayfly/internal/verify/sim"

// The guards of the store's contract.
var storeGuards = []guard{
	{
		name:  "only a bucket's owner sweeps it",
		edits: []edit{{"store/dynamo/bucket.go", "if err := s.checkOwner(ctx); err != nil {", "if false {"}},
		test:  test{"store/dynamo", "TestTheOriginalsSweepLeavesARestoredTablesValues"},
	},
	{
		name:    "the fence",
		edits:   []edit{{"store/rules.go", "case c.Incarnation != f.Incarnation || c.Incarnation == 0:", "case false:"}},
		despite: []sim.Check{sim.NewestWriter},
	},
	{
		name:    "a restart fences every claim",
		edits:   []edit{{"store/rules.go", "case c.Boot != boot:", "case false:"}},
		despite: []sim.Check{sim.NewestWriter},
	},
	{
		name:    "two bids never win one incarnation",
		edits:   []edit{{"store/rules.go", "(next == f && b.Incarnation > 0)", "b.Incarnation == f.Incarnation"}},
		despite: []sim.Check{sim.NewestWriter},
	},
	{
		name: "checksums",
		edits: []edit{{"internal/base/codec/codec.go",
			"if n < 1 || binary.BigEndian.Uint32(sealed[n:]) != checksum(name, sealed[:n]) {",
			"if n < 1 || name == nil && binary.BigEndian.Uint32(sealed[n:]) != checksum(name, sealed[:n]) {"}},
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
		name:    "a paused worker's deletes are fenced",
		edits:   []edit{{"internal/verify/sim/shard.go", "\tif err == nil {\n\t\terr = fence.Admit(", "if err == nil && len(c.batch.Deletes) == 0 {\nerr = fence.Admit("}},
		despite: []sim.Check{sim.NewestWriter},
		story:   "zombie collects garbage",
	},
	{
		name:  "a bid for one boot reaches no other",
		edits: []edit{{"store/remote/remote.go", "case call.Bid.Boot != 0:", "case false:"}},
		test:  test{"store/remote", "TestABidForOneBootReachesNoOther"},
	},
}
