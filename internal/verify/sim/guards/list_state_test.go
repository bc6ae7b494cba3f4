package guards

// The guards of the state machine and its tables.
var stateGuards = []guard{
	{
		name:  "lost garbage: not before the first manifest is read",
		edits: []edit{{"internal/node/lsm/mend.go", "s.readFirst(discard)", "discard()"}},
		test:  test{"internal/node/rsm", "TestLostGarbageIsDeletedByWorkersWithShortLives"},
	},
	{
		name:  "a replay must match the digest",
		edits: []edit{{"internal/node/rsm/replay.go", "uint64(s.digest) != b.Digest && !mayDiverge {", "false {"}},
		story: "program changes without a version",
	},
	{
		name:  "a group is led only by its own machine",
		edits: []edit{{"internal/proto/state/release.go", "if r.Name == name {", "if true {"}},
		story: "wrong program",
	},
	{
		name:  "a machine gets a copy of its input",
		edits: []edit{{"internal/node/rsm/tx.go", "method(t, bytes.Clone(input))", "method(t, input)"}},
		test:  test{"internal/node/rsm", "TestAMachineMayChangeItsInput"},
	},
	{
		name:  "a machine gets a copy of a value",
		edits: []edit{{"internal/node/rsm/tx.go", "return bytes.Clone(value), value != nil", "return value, value != nil"}},
		test:  test{"internal/node/rsm", "TestAMachineMayChangeItsValues"},
	},
	{
		name:  "a machine gets copies from a scan",
		edits: []edit{{"internal/node/rsm/tx.go", "yield(string(key[n:]), bytes.Clone(value))", "yield(string(key[n:]), value)"}},
		test:  test{"internal/node/rsm", "TestAMachineMayChangeItsValues"},
	},
	{
		name:  "the state keeps a copy of a value",
		edits: []edit{{"internal/node/rsm/tx.go", "t.txn.Put(key, bytes.Clone(value))", "t.txn.Put(key, value)"}},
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
			{"internal/node/rsm/tx.go", "\tretiring bool\n", "\tretiring bool\nwrote bool\n"},
			{"internal/node/rsm/tx.go", "func (t *tx) mustWrite() {", "func (t *tx) mustWrite() {\nt.wrote = true"},
			{"internal/node/rsm/tx.go", "\t} else {\n\t\tt.txn.Put(t.receiptKey(", "} else if t.wrote {\nt.txn.Put(t.receiptKey("},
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
		name:  "a write that may be saved is not said to have failed",
		edits: []edit{{"internal/node/rsm/draft.go", "case refusal != nil && !s.tx.isNew:", "case false:"}},
		test:  test{"internal/node/rsm", "TestTheRetryOfASavedWriteNeverFailsForReadingTooMuch"},
	},
	{
		name:  "calls beyond the bandwidth are refused",
		edits: []edit{{"internal/node/lsm/txn.go", "case !x.admitted && x.backlog > allowance:", "case allowance < 0:"}},
		test:  test{"internal/verify/sim", "TestAColdLeaderKeepsSelling"},
		speed: true,
	},
	{
		name:  "tables are kept until a newer root is stored",
		edits: []edit{{"internal/node/lsm/shelf.go", "stored, ripe := s.editions[0].number, false", "stored, ripe := s.latest, false"}},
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
		edits: []edit{{"internal/node/rsm/tx.go", "dataKey+1), index)", "dataKey+1), 0)"}},
		test:  test{"internal/verify/sim", "TestALostWriteIsSeenAfterAnAcceptedDivergence"},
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
		name:  "a rejoin does not count on the table that its node missed",
		edits: []edit{{"internal/node/lsm/copy.go", " && !leadsTo(id, s.cfg.Missing)", ""}},
		test:  test{"internal/verify/sim", "TestATableThatTheNodesHaveMissedIsSearchedFirst"},
	},
	{
		name:  "the table that a node missed is searched however long that takes",
		edits: []edit{{"internal/node/lsm/census.go", "slices.Clone(c.blamed)", "[]state.TableID{}"}},
		test:  test{"internal/verify/sim", "TestATableThatTheNodesHaveMissedIsSearchedFirst"},
	},
}
