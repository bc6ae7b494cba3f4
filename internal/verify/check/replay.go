package check

import "github.com/ferrybook/mayfly/internal/verify/check/history"

// replay gives the timeline to the model, and compares the answers.
func (c *checker) replay() {
	sailings := map[string]*sailing{}
	for i := range c.timeline {
		e := &c.timeline[i]
		name := e.request.Sailing
		s := sailings[name]
		if s == nil {
			s = &sailing{}
			sailings[name] = s
		}
		if e.began == nil && c.opened[name] {
			c.fail(NeverWrong, "the log has %v at %d, which no client sent", *e.request, e.index)
		}
		if since, ok := c.doubts[name]; ok && e.answer.At >= since || e.request.Op == history.UnknownOp {
			s.lost = true
		}
		// Others may have written to a sailing that these clients did not open,
		// and only the log can tell of that.
		if s.lost || !c.opened[name] && !c.log.lists(e) {
			c.report.Unmodelled++
			continue
		}
		s.expire(e.answer.At)
		want := s.answer(e)
		if s.phase == open && !s.whole && e.ended != nil {
			c.report.Believed++
		}
		if !matches(e, want) {
			want.Index, want.At = e.answer.Index, e.answer.At
			c.fail(NeverWrong, "%v got %v, where the ledger says %v", *e.request, *e.answer, want)
			*s = sailing{lost: true} // one wrong answer is reported once
		} else if b := s.shownHeld(e); b != nil && e.began.Start >= history.Millis(b.expires).Add(c.tolerance()) {
			c.fail(NeverWrong, "%v began at %v and shows a hold that expired at %v", *e.request, e.began.Start, history.Millis(b.expires))
		}
	}
}

// matches compares as much of the answer as was seen.
func matches(e *event, want history.Answer) bool {
	got := *e.answer
	want.Index, want.At = got.Index, got.At
	switch {
	case e.ended == nil:
		return agree(&want, &got)
	case !got.OK():
		return got.Status == want.Status && got.Code == want.Code && got.State == want.State
	}
	return got == want
}
