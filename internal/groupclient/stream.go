package groupclient

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

const (
	// A stream keeps its pages within both of these, and the last of any size.
	keptBytes = 256 << 10
	keptFor   = health.Tick

	streamLimit = 10_000 // decisions in a page, which its bytes bound sooner

	// More callers than this are offered one page a turn. If they are slower than that, they ask again, and get many as one.
	fewTakers = 4
)

// A stream is the end of one group's history, as its leader pushes it. It serves all the calls of
// mail.Tail, which end with a page, or take many. It keeps the latest pages for the callers that were between
// two calls, and nothing for a slower one, who is told state.Behind and reads the history by itself.
//
// Each page says where it starts. So one that is lost, late or repeated shows, whichever leader sent it.
type stream struct {
	to   *destination
	feed bool  // see mail.Request
	call *call // its one request

	first, next uint64 // the pages have every decision from first up to next
	pages       []keptPage
	size        int

	// Until a leader has sent a page, next is only a caller's word, and may be far from the end.
	placed        bool
	heard, wanted time.Duration // when a page last came, and when a caller last had one or asked

	waiters []*waiter
	spare   []*waiter // room for the next list of those
}

type keptPage struct {
	start, next uint64
	came        time.Duration
	encoded     []byte
}

func (d *destination) stream(feed bool) **stream {
	if feed {
		return &d.streams[1]
	}
	return &d.streams[0]
}

// tail gives w the next decisions, now or when they come.
func (c *Core) tail(d *destination, w *waiter) {
	s, now := *d.stream(w.feed), c.loop.Now()
	if s == nil {
		s = &stream{to: d, feed: w.feed, first: math.MaxUint64}
		*d.stream(w.feed) = s
	}
	if !s.placed && w.from < s.first {
		s.first, s.next = w.from, w.from
		c.askStream(s, mail.Tail)
	}
	s.wanted = now
	if o, ok := s.from(w.from); ok {
		w.timer.Stop()
		c.loop.Defer(func() { w.finish(o, nil) })
		return
	}
	w.atEnd = w.atEnd || s.placed && now-s.heard <= mail.Hold+lastRetry || c.asleep(d) && d.lacksNothing(w.feed, w.from)
	if s.waiters = append(s.waiters, w); c.asleep(d) {
		w.hurry(d)
	}
}

// from returns what the stream has for a caller at an index, unless that caller must wait.
func (s *stream) from(index uint64) (o state.Outcome, ok bool) {
	//guard:stream-gives-no-page-to-caller-behind-it false
	if index < s.first {
		return state.Outcome{Status: state.Behind}, true
	}
	i := len(s.pages)
	for i > 0 && s.pages[i-1].next > index {
		i--
	}
	switch rest := s.pages[i:]; {
	case len(rest) == 0:
		return o, false
	case len(rest) == 1 && index <= rest[0].start:
		o.Answer = rest[0].encoded
	default:
		o.Answer = join(rest, index)
	}
	o.Status, o.Index = state.Decided, s.next-1
	return o, !state.IsEmptyPage(o.Answer)
}

// join returns one page with the decisions of several, from an index on.
func join(pages []keptPage, index uint64) []byte {
	var whole state.Page
	for _, kept := range pages {
		p, _ := state.DecodePage(kept.encoded)
		whole.Next = p.Next
		whole.Decisions = append(whole.Decisions, slices.DeleteFunc(p.Decisions, func(d state.Decision) bool { return d.Index < index })...)
	}
	return whole.Encode()
}

// askStream sends the stream's request, in place of any that it has.
func (c *Core) askStream(s *stream, verb mail.Verb) {
	if s.call != nil {
		c.drop(s.call)
	}
	start := s.next
	s.call = c.start(s.to.Group, mail.Request{Verb: verb, From: start, Limit: streamLimit, Feed: s.feed}, func(o state.Outcome, err error) {
		s.call = nil
		switch {
		case err == ErrTimeout: // each caller has a time of its own
		case err == nil && o.Status == state.Decided:
			c.takePage(s, start, o.Answer)
		case err == nil && o.Status == state.Behind && s.placed: // as after a burst, which it now reads once for all
			c.askStream(s, mail.History)
			return
		default:
			c.endStream(s, err)
			return
		}
		c.renewStream(s)
	})
}

// pushed takes a page in answer to the stream's Tail.
func (c *Core) pushed(s *stream, o state.Outcome) {
	//guard:stream-notices-lost-page false
	if o.Index >= s.next {
		c.renewStream(s) // the page before it is lost, or late
		return
	}
	c.takePage(s, o.Index+1, o.Answer)
	if state.IsEmptyPage(o.Answer) {
		c.renewStream(s)
		return
	}
	s.call.From, s.call.wait = s.next, c.patience()
	s.call.timer.Reset(mail.Hold + s.call.wait)
}

// takePage adds a page that starts at or before s.next, and serves those who waited for it.
func (c *Core) takePage(s *stream, start uint64, encoded []byte) {
	now := c.loop.Now()
	if !s.placed {
		s.first, s.next, s.placed = start, start, true
	}
	p := keptPage{start: s.next, next: state.NextOfPage(encoded), came: now}
	switch {
	case p.next <= s.next || state.IsEmptyPage(encoded):
	//guard:stream-leaves-out-what-it-has-had false
	case start < s.next:
		p.encoded = join([]keptPage{{encoded: encoded}}, s.next)
	default:
		p.encoded = bytes.Clone(encoded) // it points into a whole letter
	}
	offering := len(s.waiters) <= fewTakers || s.heard != now
	s.next, s.heard = max(s.next, p.next), now
	s.keep(p)

	var (
		at    uint64
		o     state.Outcome
		ready bool
	)
	waiters := s.waiters
	s.waiters, s.spare = s.spare, nil
	for _, w := range waiters {
		if w.expired() {
			continue
		}
		if w.from != at {
			at = w.from
			o, ready = s.from(at)
		}
		switch s.wanted = now; {
		case !ready:
		case offering && w.take != nil && o.Status == state.Decided && w.take(o):
			w.from = state.NextOfPage(o.Answer)
		default:
			w.finish(o, nil)
			continue
		}
		w.atEnd = true
		if s.waiters = append(s.waiters, w); p.encoded == nil {
			w.hurry(s.to)
		}
	}
	clear(waiters)
	s.spare = waiters[:0]
}

// keep lets go of the old pages, and adds p unless it has nothing.
func (s *stream) keep(p keptPage) {
	old := 0
	for ; old < len(s.pages) && (s.size+len(p.encoded) > keptBytes || p.came-s.pages[old].came > keptFor); old++ {
		s.first, s.size = s.pages[old].next, s.size-len(s.pages[old].encoded)
	}
	if len(s.pages)-old <= old { // as on a quiet route, whose list then needs no new room
		s.pages = slices.Delete(s.pages, 0, old)
	} else {
		clear(s.pages[:old])
		s.pages = s.pages[old:]
	}
	if p.encoded != nil {
		s.pages, s.size = append(s.pages, p), s.size+len(p.encoded)
	}
}

// renewStream asks afresh for the pages from s.next on, unless nobody has wanted them lately.
func (c *Core) renewStream(s *stream) {
	s.waiters = slices.DeleteFunc(s.waiters, (*waiter).expired)
	if len(s.waiters) > 0 || c.loop.Now()-s.wanted < mail.Hold {
		c.askStream(s, mail.Tail)
	} else {
		c.endStream(s, nil)
	}
}

// endStream tells the callers at s.next that they are behind, or of an error. Those further on get a new stream.
func (c *Core) endStream(s *stream, err error) {
	if s.call != nil {
		c.drop(s.call)
		s.call = nil
	}
	*s.to.stream(s.feed) = nil
	slices.SortStableFunc(s.waiters, func(a, b *waiter) int { return cmp.Compare(a.from, b.from) })
	for _, w := range s.waiters {
		switch {
		case w.expired():
		case w.from > s.next:
			c.tail(s.to, w)
		default:
			w.finish(state.Outcome{Status: state.Behind}, err)
		}
	}
}
