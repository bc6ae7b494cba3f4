package guards

// The guards of calls on their way to a node and its shard.
var courierGuards = []guard{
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
		name:  "a shared read that fails proves no read",
		edits: []edit{{"internal/worker/batcher.go", "done(r.Page, r.Err)", "done(r.Page, nil)"}},
		story: "failed shared reads confirm a read",
	},
	{
		name:  "a follower shares only a request that was sent after it began",
		edits: []edit{{"internal/courier/feeds.go", "case w.verb == mail.Follow && !w.asked:", "case false:"}},
		test:  test{"internal/courier", "TestALateFollowerWaitsForTheNextRequest"},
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
		name:  "a follower checks the last entry that it saw",
		edits: []edit{{"internal/base/trail/trail.go", " || !r.Same(page.Entries[0], *r.seen)", ""}},
		test:  test{"internal/base/trail", "TestAFollowerSkipsNothingInSilence"},
	},
	{
		name:  "an idle courier says what it knows",
		edits: []edit{{"internal/courier/remind.go", "range c.witnessed {", "range c.witnessed[:0] {"}},
		test:  test{"internal/verify/sim", "TestAGatewayThatKnowsOfALostWriteNeedsNoCall"},
	},
	{
		name:  "a follower passes a reminder on",
		edits: []edit{{"internal/courier/remind.go", " Via: d.toRemind,", ""}},
		test:  test{"internal/verify/sim", "TestAGatewayThatKnowsOfALostWriteNeedsNoCall"},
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
}
