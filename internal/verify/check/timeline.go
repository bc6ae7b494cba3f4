package check

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/verify/check/history"
)

// A writeID is an idempotency key within its scope.
type writeID struct {
	sailing string
	key     history.Digest
}

func idOf(r *history.Request) writeID { return writeID{r.Sailing, r.Key} }

// A write is all that is known of the request that an ID was spent on. At least
// one of answered and entry is set.
type write struct {
	request  *history.Request
	first    *history.Try // the earliest try of that request; nil if the history has none
	answered *history.Try // the earliest to get the decided answer
	entry    *history.Entry
}

// An event is a write or a read at its place in the route's order.
type event struct {
	index   uint64
	request *history.Request
	answer  *history.Answer
	// The event happened after began started and before ended ended. Where ended
	// is nil no client saw the answer, and it has only what the log gives.
	began, ended *history.Try
	read         bool
}

// before reports whether e must take effect before f. Reads that share an index
// follow the write that has it, in any order.
func (e *event) before(f *event) bool {
	return e.index < f.index || e.index == f.index && !e.read && f.read
}

// buildTimeline joins each write's tries with its line in the log, and puts the
// writes and reads in index order.
func (c *checker) buildTimeline() {
	c.log = coverageOf(c.Pages)
	c.writes = make(map[writeID]*write, len(c.Entries))
	c.timeline = make([]event, 0, len(c.Tries))
	for i := range c.Entries {
		c.addEntry(&c.Entries[i])
	}
	for i := range c.Tries {
		switch t := &c.Tries[i]; {
		case !t.Answer.Placed():
		case t.Request.Op.Write():
			c.addAnswer(t)
		default:
			c.timeline = append(c.timeline, event{t.Answer.Index, &t.Request, &t.Answer, t, t, true})
			c.report.Reads++
		}
	}
	for i := range c.Tries {
		if t := &c.Tries[i]; t.Request.Op.Write() {
			c.addStart(t)
		}
	}
	for _, w := range c.writes {
		c.place(w)
	}
	sortEvents(c.timeline)
}

func sortEvents(events []event) {
	slices.SortFunc(events, func(e, f event) int {
		switch {
		case e.before(&f):
			return -1
		case f.before(&e):
			return 1
		}
		return 0
	})
}

func (c *checker) addEntry(e *history.Entry) {
	switch w := c.writes[idOf(&e.Request)]; {
	case w == nil:
		c.writes[idOf(&e.Request)] = &write{request: &e.Request, entry: e}
	case w.entry.Answer.Index != e.Answer.Index:
		c.fail(AtMostOnce, "the log has %v at both %d and %d", e.Request, w.entry.Answer.Index, e.Answer.Index)
	case *w.entry != *e:
		c.fail(Saved, "the log changed between two readings, from %v to %v", *w.entry, *e)
	}
}

func (c *checker) addAnswer(t *history.Try) {
	w := c.writes[idOf(&t.Request)]
	switch {
	case w == nil:
		c.writes[idOf(&t.Request)] = &write{request: &t.Request, answered: t}
	case *w.request != t.Request:
		c.fail(AtMostOnce, "one key was decided for both %v and %v", *w.request, t.Request)
	case w.answered == nil:
		w.answered = t
	case w.answered.Answer != t.Answer:
		c.fail(AtMostOnce, "%v was answered %v and also %v", t.Request, w.answered.Answer, t.Answer)
	default:
		c.report.Repeats++
		if t.Clock == w.answered.Clock && t.End < w.answered.End {
			w.answered = t
		}
	}
}

// everyClock stands in for the first try of a write that was tried on several
// clocks: nobody can say which try came first, so it might have been at any time.
var everyClock = &history.Try{Start: 1}

func (c *checker) addStart(t *history.Try) {
	switch w := c.writes[idOf(&t.Request)]; {
	case w == nil || *w.request != t.Request || w.first == everyClock:
	case w.first != nil && w.first.Clock != t.Clock:
		w.first = everyClock
	case w.first == nil || t.Start < w.first.Start:
		w.first = t
	}
}

// place puts a write on the timeline, and checks that the log has it.
func (c *checker) place(w *write) {
	c.report.Writes++
	if w.answered == nil {
		if w.first != nil {
			c.report.Resolved++
		}
		c.timeline = append(c.timeline, event{w.entry.Answer.Index, w.request, &w.entry.Answer, w.first, nil, false})
		return
	}
	got := &w.answered.Answer
	c.timeline = append(c.timeline, event{got.Index, w.request, got, w.first, w.answered, false})
	switch {
	case w.entry == nil && c.log.mustList(w.answered):
		c.fail(Saved, "%v was acknowledged at %v with %v, and is not in the log", *w.request, w.answered.End, *got)
	case w.entry == nil:
		c.report.Unlogged++
	case !agree(got, &w.entry.Answer):
		c.fail(Saved, "%v was acknowledged with %v, and logged with %v", *w.request, *got, w.entry.Answer)
	default:
		c.report.Logged++
	}
}

// agree reports whether a client's answer is the one that was logged.
func agree(got, logged *history.Answer) bool {
	return got.Index == logged.Index && got.At == logged.At && got.Status == logged.Status && got.Code == logged.Code &&
		(!got.OK() || got.Booking == logged.Booking && got.Seats == logged.Seats)
}

// findOpened returns the sailings that the history's own clients opened.
func (c *checker) findOpened() map[string]bool {
	opened := map[string]bool{}
	for i := range c.timeline {
		if e := &c.timeline[i]; e.request.Op == history.Open && e.answer.OK() && e.began != nil {
			opened[e.request.Sailing] = true
		}
	}
	return opened
}
