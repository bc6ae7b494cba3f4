package guards

// The guards of Raft itself. The simulator's seeds find most with no story to help.
// The rest take a rare history to do harm, so they are left to the comparison with etcd's Raft.
var raftGuards = []guard{
	{name: "append-of-an-earlier-term-is-refused"},
	{name: "append-follows-the-same-entry"},
	{name: "late-append-cuts-no-entry"},
	{name: "entry-of-another-term-is-replaced"},
	{name: "snapshot-keeps-the-entries-after-it"},
	{name: "snapshot-acknowledges-only-what-is-committed"},
	{name: "node-votes-once-in-a-term"},
	{name: "vote-needs-a-log-as-good"},
	{name: "log-is-judged-by-its-term-first"},
	{name: "commit-needs-a-majority"},
	{name: "waiting-append-keeps-its-term", test: test{simulator, "TestSeedsWithStalledMailboxes"}, symptom: `UNSAFE: .*`}, // bug RC1
	byOracle("answer-of-an-earlier-term-does-not-count"),
	byOracle("follower-commits-only-what-it-shares"),
	byOracle("heartbeat-commits-only-its-leaders-log"),
	byOracle("new-leader-counts-no-earlier-acknowledgment"),
	byOracle("only-entry-of-own-term-is-committed-by-count"),
	byOracle("last-entry-of-an-earlier-term-is-not-committed-by-count"),
	byOracle("append-is-acknowledged-only-as-far-as-it-goes", `if !answer.Reject && m.Index >= r.Commit { answer.Index, _ = r.log.End() }`),
	byOracle("late-append-is-acknowledged-only-to-the-commit"),
	byOracle("order-to-stand-of-an-earlier-term-is-ignored"),
	byOracle("heartbeat-commits-nothing-beyond-the-log"),
	{name: "held-message-of-an-earlier-term-is-dropped"},
}

func byOracle(name string, code ...string) guard {
	return guard{name: name, code: code, test: test{"internal/node/replica", "TestRaftAgreesWithEtcds"}, symptom: `node \d differs`}
}
