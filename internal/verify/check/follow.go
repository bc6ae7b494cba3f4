package check

import (
	"cmp"
	"math"
	"slices"

	"github.com/ferrybook/mayfly/internal/verify/check/history"
)

// checkPolls holds each answer that a follower got against the log as it was read
// at the end. An answer must list exactly the writes from its From up to its Next. A
// follower asks next from there, so it sees each write once and in order, and none
// that the log later dropped.
func (c *checker) checkPolls() {
	log, whole := c.logInOrder(), c.log.wholeFrom(c.lastEnds())
	place := func(index uint64) int {
		i, _ := slices.BinarySearchFunc(log, index, func(e history.Entry, index uint64) int { return cmp.Compare(e.Answer.Index, index) })
		return i
	}
	for _, p := range c.Polls {
		if p.Next < p.From {
			c.fail(NeverWrong, "a follower that asked from %d was sent back to %d", p.From, p.Next)
			continue
		}
		if p.From < whole {
			continue // the route counts as unread
		}
		want := history.ListingOf(log[place(p.From):place(p.Next)])
		if p.Listing != want {
			c.fail(NeverWrong, "at %v a follower was shown %v from %d to %d, where the log has %v", p.End, p.Listing, p.From, p.Next, want)
		}
		c.report.Followed += p.Listing.Count
	}
}

// logInOrder returns each write that was read from the log, once.
func (c *checker) logInOrder() (log []history.Entry) {
	if len(c.Polls) == 0 {
		return nil
	}
	for i := range c.timeline {
		e := &c.timeline[i]
		if !e.read && c.writes[idOf(e.request)].entry != nil {
			log = append(log, *c.writes[idOf(e.request)].entry)
		}
	}
	return log
}

// timelineWithPolls adds the followers' calls as reads, each of which is bound on one side.
// One that lists entries may stop short of the log's end, but they had been committed when it ended.
// One that lists none says that no write from its From on had been acknowledged when it began.
func (c *checker) timelineWithPolls() []event {
	if len(c.Polls) == 0 {
		return c.timeline
	}
	events := slices.Grow(slices.Clone(c.timeline), len(c.Polls))
	for _, p := range c.Polls {
		t := &history.Try{Start: p.Start, End: p.End, Clock: p.Clock,
			Request: history.Request{Op: history.ReadLog, Sailing: "any sailing"}, Answer: history.Answer{Status: 200}}
		e := event{request: &t.Request, answer: &t.Answer, read: true}
		if p.Listing.Count > 0 {
			e.index, e.ended = p.Listing.Last, t
		} else {
			e.index, e.began = c.lastBeforeWrite(p.From), t
		}
		t.Answer.Index = e.index
		events = append(events, e)
	}
	sortEvents(events)
	return events
}

// lastBeforeWrite returns the index just before the first write at or after from. A
// call that found no write there may have been at any index up to it, since some are no writes.
func (c *checker) lastBeforeWrite(from uint64) uint64 {
	i, _ := slices.BinarySearchFunc(c.timeline, from, func(e event, index uint64) int { return cmp.Compare(e.index, index) })
	for _, e := range c.timeline[i:] {
		if !e.read {
			return e.index - 1
		}
	}
	return math.MaxUint64
}
