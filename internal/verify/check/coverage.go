package check

import (
	"cmp"
	"math"
	"slices"

	"github.com/ferrybook/mayfly/internal/verify/check/history"
)

// coverage is which parts of a log were read.
type coverage struct {
	spans []span         // in order, and apart
	ends  []history.Page // the calls that found the log's end
}

// A span is the indexes from <= i < to.
type span struct{ from, to uint64 }

func coverageOf(pages []history.Page) (c coverage) {
	slices.SortFunc(pages, func(a, b history.Page) int { return cmp.Compare(a.From, b.From) })
	for _, p := range pages {
		to := p.Next
		if p.Last {
			c.ends, to = append(c.ends, p), p.From
		}
		if n := len(c.spans); n > 0 && p.From <= c.spans[n-1].to {
			c.spans[n-1].to = max(c.spans[n-1].to, to)
		} else {
			c.spans = append(c.spans, span{p.From, to})
		}
	}
	return c
}

// mustList reports whether a page that was read had to hold the write.
func (c coverage) mustList(t *history.Try) bool {
	i := t.Answer.Index
	return slices.ContainsFunc(c.spans, func(s span) bool { return s.from <= i && i < s.to }) ||
		slices.ContainsFunc(c.ends, func(p history.Page) bool { return p.From <= i && p.Clock == t.Clock && t.End < p.Start })
}

// lists reports whether every write after e was read from the log.
func (c coverage) lists(e *event) bool {
	return len(c.spans) > 0 && (e.index >= c.spans[len(c.spans)-1].from || e.read && e.index+1 == c.spans[len(c.spans)-1].from)
}

// wholeFrom returns the index from which the log was read without a gap, up to
// an end that was found no earlier than after; or the largest index if there is none.
func (c coverage) wholeFrom(after map[int]history.Time) uint64 {
	for _, p := range slices.Backward(c.ends) {
		if p.Start < after[p.Clock] {
			continue
		}
		for _, s := range c.spans {
			if s.from <= p.From && p.From <= s.to {
				return s.from
			}
		}
	}
	return math.MaxUint64
}

// lastEnds returns when the last try ended, on each clock.
func (c *checker) lastEnds() map[int]history.Time {
	ends := map[int]history.Time{}
	for i := range c.Tries {
		t := &c.Tries[i]
		ends[t.Clock] = max(ends[t.Clock], t.End)
	}
	return ends
}

// countUnread counts the route as unread unless its log was read, after its last
// try, from its clients' first write to the end. Otherwise a write could have been
// lost or repeated out of sight.
func (c *checker) countUnread() {
	if !slices.ContainsFunc(c.Tries, func(t history.Try) bool { return t.Request.Op.Write() }) {
		return
	}
	whole := c.log.wholeFrom(c.lastEnds())
	first := slices.IndexFunc(c.timeline, func(e event) bool { return !e.read && e.began != nil })
	if whole == math.MaxUint64 || first >= 0 && c.timeline[first].index < whole {
		c.report.Unread++
	}
}

// countUnanswered counts the writes of which no try got a decided answer.
func (c *checker) countUnanswered() {
	gaveUp := map[writeID]bool{} // has every write with an undecided try
	for i := range c.Tries {
		if t := &c.Tries[i]; t.Request.Op.Write() && t.Answer.Undecided() {
			id := idOf(&t.Request)
			gaveUp[id] = gaveUp[id] || t.GaveUp && t.Answer.Status == 429
		}
	}
	for i := range c.Tries {
		if t := &c.Tries[i]; !t.Answer.Undecided() {
			delete(gaveUp, idOf(&t.Request))
		}
	}
	for _, refused := range gaveUp {
		if refused {
			c.report.Refused++
		} else {
			c.report.Unanswered++
		}
	}
}

// findDoubts finds the writes whose outcome nobody knows: they got no answer with a
// place, and could lie in a part of the log that was not read. It returns, for
// each sailing that has one, the earliest time that such a write could bear.
func (c *checker) findDoubts() map[string]int64 {
	lastEnd := c.lastEnds()
	// A write that began after an event at whole-1 or later had ended can only
	// be at whole or later, and there the log would have shown it.
	whole := c.log.wholeFrom(lastEnd)
	covered := map[int]history.Time{}
	if whole <= 1 {
		for clock := range lastEnd {
			covered[clock] = 0
		}
	}
	for _, e := range slices.Backward(c.timeline) {
		if whole <= 1 || e.index < whole-1 {
			break
		}
		if e.ended != nil {
			if t, ok := covered[e.ended.Clock]; !ok || e.ended.End < t {
				covered[e.ended.Clock] = e.ended.End
			}
		}
	}
	doubts := map[string]int64{}
	for i := range c.Tries {
		t := &c.Tries[i]
		if !t.Request.Op.Write() || !t.Answer.Undecided() || c.writes[idOf(&t.Request)] != nil {
			continue
		}
		if since, ok := covered[t.Clock]; ok && since < t.Start {
			continue
		}
		at := int64(t.Start.Add(-c.tolerance())) / 1000
		if old, ok := doubts[t.Request.Sailing]; !ok || at < old {
			doubts[t.Request.Sailing] = at
		}
	}
	return doubts
}
