package guards

// The guards of Raft itself. The comparison with etcd's Raft catches each. Those that name
// no test are also found by the simulator's seeds, with no story to help.
var raftGuards = []guard{
	byOracle("append-of-an-earlier-term-is-refused"),
	byOracle("answer-of-an-earlier-term-does-not-count"),
	byOracle("append-follows-the-same-entry"),
	byOracle("late-append-cuts-no-entry"),
	byOracle("entry-of-another-term-is-replaced"),
	byOracle("follower-commits-only-what-it-shares"),
	byOracle("heartbeat-commits-only-its-leaders-log"),
	byOracle("snapshot-keeps-the-entries-after-it"),
	byOracle("snapshot-acknowledges-only-what-is-committed"),
	byOracle("node-votes-once-in-a-term"),
	byOracle("vote-needs-a-log-as-good"),
	byOracle("log-is-judged-by-its-term-first"),
	byOracle("new-leader-counts-no-earlier-acknowledgment"),
	byOracle("only-entry-of-own-term-is-committed-by-count"),
	byOracle("commit-needs-a-majority"),
	byOracle("waiting-append-keeps-its-term"),
}

func byOracle(name string) guard {
	return guard{name: name, test: test{"internal/node/replica", "TestRaftAgreesWithEtcds"}, symptom: `node \d differs`}
}
