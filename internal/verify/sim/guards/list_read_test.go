package guards

// The guards of reads and the following of the history.
var readGuards = []guard{
	{
		name: "read-proof-against-majority-of-heartbeats",
		code: []string{`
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
			}`},
		story: "zombies confirm a read",
	},
	{
		name:  "suspect-record-proves-no-read",
		story: "wiped record confirms a read",
	},
	{
		name:  "rolled-back-record-proves-no-read",
		story: "rolled-back record confirms a read",
	},
	{
		name:  "later-term-refutes-read-with-or-without-vote",
		story: "later term with no vote confirms a read",
	},
	{
		name:  "stored-terms-prove-only-earlier-reads",
		story: "old terms prove a later read",
	},
	{
		name:  "leader-counts-once-towards-read",
		story: "wiped record confirms a read",
	},
	{
		name:  "proof-waits-for-test-of-claim",
		story: "zombies prove a read in frames",
	},
	{
		name:  "node-in-later-term-gives-no-proof",
		story: "later term proves a read in frames",
	},
	{
		name:  "proof-is-only-for-earlier-reads",
		story: "old proofs prove a later read",
	},
	{
		name:  "test-of-claim-is-passed-only-by-later-write",
		story: "old test of a claim proves a later read",
	},
	{
		name: "new-leader-applies-before-it-reads",
	},
	{
		name:    "followers-page-waits-for-confirmation-though-it-lists-something",
		test:    test{"internal/verify/sim", "TestADeposedLeaderGivesNoShortPage"},
		symptom: `UNSAFE: linearizability: .* misses`,
	},
	{
		name:    "entry-confirms-only-earlier-followers",
		test:    test{"internal/verify/sim", "TestADeposedLeaderGivesNoShortPage"},
		symptom: `UNSAFE: linearizability: .* misses`,
	},
	{
		name:    "stored-terms-confirm-only-earlier-followers",
		test:    test{"internal/verify/sim", "TestADeposedLeaderGivesNoShortPage"},
		symptom: `UNSAFE: linearizability: .* misses`,
	},
	{
		name: "follower-sees-only-what-is-committed",
	},
	{
		name: "new-leader-replays-before-it-lists",
	},
	{
		name:  "read-shows-only-what-is-committed",
		story: "read sees an entry that is never committed",
	},
	{
		name:    "read-shares-no-outcome-of-an-earlier-state",
		test:    test{"internal/worker", "TestLikeReadsOfOneStateAreEvaluatedOnce"},
		symptom: `a read is answered .* after`,
	},
	{
		name: "read-waits-for-entries-that-it-saw-however-late",
	},
	{
		name:  "read-shows-retirement-only-once-it-is-committed",
		story: "read sees a retirement that is never committed",
	},
}
