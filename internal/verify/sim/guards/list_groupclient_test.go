package guards

// The guards of calls on their way to a node and its shard.
var groupClientGuards = []guard{
	{
		name: "read-joins-only-request-that-has-not-been-sent",
		code: []string{`
			for k := d.owed.first; k != nil; k = k.next {
				if first := k.done; k.Verb == mail.Read && k.Scope == query.Scope && bytes.Equal(k.Body, query.Body) {
					k.done = func(o state.Outcome, err error) { first(o, err); done(o, err) }
					return ticket{}
				}
			}`},
		story: "read repeated while its answer travels",
	},
	{
		name:    "caller-gives-up-only-its-own-read",
		test:    test{"internal/groupclient", "TestACallerWhoLeavesLateEndsNobodyElsesCall"},
		symptom: "another caller's call has ended",
	},
	{
		name:    "copied-answer-has-its-own-headers",
		test:    test{"internal/gateway", "TestACopiedAnswerOutlivesItsOriginal"},
		symptom: "the copy has another's",
	},
	{
		name:    "shared-events-have-their-own-bytes",
		test:    test{"internal/gateway", "TestSharedEventsOutliveTheAnswerThatMadeThem"},
		symptom: "the second watcher gets",
	},
	{
		name:    "frames-memory-is-kept-until-its-last-call-ends",
		test:    test{"internal/node/record", "TestAFramesMemoryIsUsedAgainOnlyAfterItsLastCall"},
		symptom: "a call under way now has",
	},
	{
		name: "each-part-of-call-has-its-own-verdict",
		code: []string{`func(errs []error) {
			for i := range errs {
				errs[i] = errs[0]
			}
			done(errs)
		}`},
		test:    test{"internal/worker", "TestOneTurnsWritesShareACall"},
		symptom: `the verdicts are .*a:store: fenced.* b:store: fenced`,
	},
	{
		name: "read-shares-only-call-that-is-not-yet-sent",
		code: []string{`
			if b.flying == nil {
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
			}`},
		test:    test{"internal/worker", "TestALaterReadGetsALaterCall"},
		symptom: `the first call answered \[1 1\]`,
	},
	{
		name:    "request-is-for-group-and-not-its-number",
		test:    test{"internal/worker", "TestWorkersDoNotAnswerForAnotherGroupOfTheirNumber"},
		symptom: `answered: map\[another:true route-\d+:true\]`,
	},
	{
		name:  "node-hears-only-its-own-group",
		story: "another group acknowledges",
	},
	{
		name: "group-client-knows-group-by-its-id-and-not-its-name",
		code: []string{`
			for _, known := range c.groups {
				if known.Name == g.Name {
					d = known
				}
			}`},
		test:    test{"internal/groupclient", "TestAGroupThatIsMadeAgainIsAnother"},
		symptom: `a call for group \d+ is addressed to \d+`,
	},
	{
		name:  "shared-read-that-fails-proves-no-read",
		story: "failed shared reads confirm a read",
	},
	{
		name:    "follower-shares-only-request-that-was-sent-after-it-began",
		test:    test{"internal/groupclient", "TestALateFollowerWaitsForTheNextRequest"},
		symptom: `after a page of 0, 0 are answered`,
	},
	{
		name:    "stream-notices-lost-page",
		test:    test{"internal/groupclient", "TestAStreamHasNoGapAndNoRepeat"},
		symptom: `a page is lost: the caller has`,
	},
	{
		name:    "stream-leaves-out-what-it-has-had",
		test:    test{"internal/groupclient", "TestAStreamHasNoGapAndNoRepeat"},
		symptom: `pages overlap: the caller has`,
	},
	{
		name:    "stream-gives-no-page-to-caller-behind-it",
		test:    test{"internal/groupclient", "TestASlowCallerCostsTheStreamNothing"},
		symptom: `a caller whose pages are gone has status 1`,
	},
	{
		name:    "watcher-begins-with-read-that-began-after-it",
		test:    test{"internal/gateway", "TestANewWatcherSeesNothingStale"},
		symptom: `a new watcher begins with`,
	},
	{
		name:    "idle-group-client-says-what-it-knows",
		test:    test{"internal/verify/sim", "TestAGatewayThatKnowsOfALostWriteNeedsNoCall"},
		symptom: `UNSAFE: the route goes on`,
	},
	{
		name:    "follower-passes-reminder-on",
		test:    test{"internal/verify/sim", "TestAGatewayThatKnowsOfALostWriteNeedsNoCall"},
		symptom: `UNSAFE: the route goes on`,
	},
}
