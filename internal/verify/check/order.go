package check

import (
	"fmt"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/check/history"
)

// checkRealTime finds any event that began after one with a later place had
// ended. Walking backwards, it is enough to remember the first such end on each clock.
func (c *checker) checkRealTime(timeline []event) {
	var firstEnd []*event // by clock, among the events strictly after the present one
	noted := len(timeline)
	for i := len(timeline) - 1; i >= 0; i-- {
		e := &timeline[i]
		for ; noted-1 > i && e.before(&timeline[noted-1]); noted-- {
			f := &timeline[noted-1]
			if f.ended == nil {
				continue
			}
			for len(firstEnd) <= f.ended.Clock {
				firstEnd = append(firstEnd, nil)
			}
			if p := &firstEnd[f.ended.Clock]; *p == nil || f.ended.End < (*p).ended.End {
				*p = f
			}
		}
		if e.began == nil {
			continue
		}
		for clock, f := range firstEnd {
			switch {
			case f == nil:
			case clock != e.began.Clock:
				c.offsets.note(pair{e.began.Clock, clock}, bound{c.Name, e.index, f.index, e.began.Start, f.ended.End})
			case f.ended.End < e.began.Start:
				c.fail(Linearizable, "%v began at %v and got %v, but %v had got %v at %v",
					*e.request, e.began.Start, *e.answer, *f.request, *f.answer, f.ended.End)
			}
		}
	}
}

// offsets holds what the history implies about the clocks, which nobody
// vouches for. If an event that began at start on clock a has its place before
// one that ended at end on clock b, then a is ahead of b by at least start-end.
// Order is broken across two clocks when each has to be ahead of the other.
type offsets map[pair]bound

type pair struct{ a, b int }

type bound struct {
	route          string
	earlier, later uint64
	start, end     history.Time
}

func (b bound) lead() time.Duration { return b.start.Sub(b.end) }

func (b bound) String() string {
	return fmt.Sprintf("%s index %d began at %v and index %d ended at %v", b.route, b.earlier, b.start, b.later, b.end)
}

func (o offsets) note(p pair, b bound) {
	if old, ok := o[p]; !ok || b.lead() > old.lead() {
		o[p] = b
	}
}

func (o offsets) merge(other offsets) {
	for p, b := range other {
		o.note(p, b)
	}
}

// maxDrift is how fast two clocks may part. NTP slews each by up to 500 in a million.
const maxDrift = 1e-3

func (o offsets) judge(r *Report) {
	for p, ab := range o {
		ba, ok := o[pair{p.b, p.a}]
		if !ok || p.a > p.b {
			continue
		}
		apart := ab.start.Sub(ba.end).Abs() // both on clock a
		if ab.lead()+ba.lead() > time.Duration(maxDrift*float64(apart)) {
			r.Fail(Linearizable, "no offset between the clocks of files %d and %d explains both that %v, and that %v",
				p.a+1, p.b+1, ab, ba)
		}
	}
}

// stampError is how far an entry's time may be from real time.
const stampError = 2 * time.Second

func (c *checker) tolerance() time.Duration { return stampError + c.opts.Skew }

// checkStamps checks that each index has one write and one time, that time
// never goes back, and that it is close to real time.
func (c *checker) checkStamps() {
	for i := range c.timeline {
		e := &c.timeline[i]
		at := history.Millis(e.answer.At)
		if e.ended != nil && at > e.ended.End.Add(c.tolerance()) {
			c.fail(NeverWrong, "%v got %v, stamped %v after the answer came", *e.request, *e.answer, at.Sub(e.ended.End))
		}
		if !e.read && e.began != nil && at < e.began.Start.Add(-c.tolerance()) {
			c.fail(NeverWrong, "%v got %v, stamped %v before it was sent", *e.request, *e.answer, e.began.Start.Sub(at))
		}
		if i == 0 {
			continue
		}
		switch prev := &c.timeline[i-1]; {
		case prev.index == e.index && !e.read:
			c.fail(OneLeader, "index %d was given to both %v and %v", e.index, *prev.request, *e.request)
		case prev.index == e.index && prev.answer.At != e.answer.At, prev.answer.At > e.answer.At:
			c.fail(NeverWrong, "index %d has time %d, and then index %d has %d", prev.index, prev.answer.At, e.index, e.answer.At)
		}
	}
}

// checkUnplaced checks the decided answers that carry no index, against the
// writes that would justify them.
func (c *checker) checkUnplaced() {
	retired := map[string]*event{}
	for i := range c.timeline {
		if e := &c.timeline[i]; e.request.Op == history.Retire && e.answer.OK() {
			retired[e.request.Sailing] = e
		}
	}
	for i := range c.Tries {
		t := &c.Tries[i]
		retire := retired[t.Request.Sailing]
		_, doubtful := c.doubts[t.Request.Sailing]
		switch a := &t.Answer; {
		case a.Undecided():
		case a.Status == 410 && a.Code == history.SailingRetired:
			if retire == nil && c.opened[t.Request.Sailing] && !doubtful || retire != nil && precedes(t, retire.began) {
				c.fail(NeverWrong, "%v got 410 at %v, before the sailing was retired", t.Request, t.End)
			}
		case retire != nil && precedes(retire.ended, t):
			c.fail(Linearizable, "%v began at %v and got %v, but the sailing was retired at %v", t.Request, t.Start, *a, retire.ended.End)
		case a.Status == 422 && a.Code == history.KeyReused:
			if w := c.writes[idOf(&t.Request)]; w == nil && !doubtful || w != nil && (*w.request == t.Request || precedes(t, w.first)) {
				c.fail(AtMostOnce, "%v got 422, but no other request had used its key", t.Request)
			}
		case !a.Placed():
			c.fail(NeverWrong, "%v, a valid request, got %v at %v", t.Request, *a, t.End)
		}
	}
}

// precedes reports whether a is known to have ended before b began.
func precedes(a, b *history.Try) bool {
	return a != nil && b != nil && a.Clock == b.Clock && a.End < b.Start
}
