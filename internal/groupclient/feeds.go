package groupclient

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/memory"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A feed is the calls of mail.Follow that wait at one index of a group's history. It keeps one
// request with the leader at a time, so a thousand of them cost the leader what one does.
//
// The leader holds a request for mail.Hold at most. Silence for any longer means trouble, and
// the request is then repeated like any other.
type feed struct {
	to      *destination
	from    uint64
	waiters []*waiter
}

// A waiter is one call of mail.Follow or mail.Tail.
//
// A page must lack nothing that was acknowledged before a Follow began. As with reads, that
// holds of the answer to a Follow that was SENT AFTER the call began, and of no other. But once
// the caller has had such a page, and it was empty, it is known to lack nothing. It goes on as a
// Tail, for which any page will do. So however long it waits, it needs one confirmation.
type waiter struct {
	from  uint64
	limit int
	feed  bool // see mail.Request
	asked bool // the feed's request was sent after it began
	atEnd bool // a leader has said that the history ends before from

	end   mail.End       // see mail.Request
	ended func(mail.End) // likewise

	until  time.Duration
	timer  *loop.Timer
	take   func(state.Outcome) bool // see mail.Request
	caller memory.Chain             // likewise
	done   func(state.Outcome, error)
}

// expire leaves w in its list. Taking a crowd out one by one would hold up the loop for seconds.
func (w *waiter) expire(d *destination) {
	if w.ended != nil {
		if w.from = w.reached(d); d.lacksNothing(w.feed, w.from) {
			w.ended(d.end)
		}
	}
	if w.atEnd {
		w.finish(state.Outcome{Status: state.Decided, Answer: state.Page{Next: w.from}.Encode()}, nil)
	} else {
		w.finish(state.Outcome{Status: state.Behind}, nil)
	}
}

// reached returns w.from, or an index past the commands that have changed nothing since.
func (w *waiter) reached(d *destination) uint64 {
	if s := *d.stream(w.feed); s != nil && s.placed && w.from >= s.first {
		return max(w.from, s.next)
	}
	return w.from
}

// hurry is told that w waits at a quiet log. If w would learn where that ends, its time is up at once:
// its caller may not stay, and would wake the group with its next call.
func (w *waiter) hurry(d *destination) {
	if w.ended != nil && w.atEnd && d.end != w.end && d.end != (mail.End{}) && d.lacksNothing(w.feed, w.reached(d)) {
		w.timer.Within(0)
	}
}

func (w *waiter) finish(o state.Outcome, err error) {
	done := w.done
	w.timer.Stop()
	*w = waiter{}
	done(o, err)
}

func (w *waiter) expired() bool { return w.done == nil }

// follow has a call wait for decisions from r.From on, for r.Wait.
func (c *Core) follow(d *destination, r mail.Request, done func(state.Outcome, error)) {
	w := &waiter{from: max(r.From, 1), limit: r.Limit, until: c.loop.Now() + r.Wait, feed: r.Feed, take: r.Take, caller: r.Caller, done: done}
	w.end, w.ended = r.End, r.Ended
	w.timer = c.loop.After(max(r.Wait, 0), func() { w.expire(d) })
	if r.Verb == mail.Tail {
		c.tail(d, w)
		return
	}
	w.timer.Within(Deadline) // until a leader has answered
	f := d.feeds[w.from]
	if f == nil {
		f = &feed{to: d, from: w.from}
		d.feeds[w.from] = f
		c.loop.Defer(func() { c.sendFeed(f) })
	}
	f.waiters = append(f.waiters, w)
}

// sendFeed sends the feed's next request, or ends the feed if nobody waits.
func (c *Core) sendFeed(f *feed) {
	f.waiters = slices.DeleteFunc(f.waiters, (*waiter).expired)
	if len(f.waiters) == 0 {
		delete(f.to.feeds, f.from)
		return
	}
	r := mail.Request{Verb: mail.Follow, From: f.from}
	for _, w := range f.waiters {
		w.asked, r.Limit = true, max(r.Limit, w.limit)
	}
	c.start(f.to.Group, r, func(o state.Outcome, err error) {
		c.feedAnswered(f, o, err)
		c.loop.Defer(func() { c.sendFeed(f) })
	})
}

// feedAnswered gives the answer to the feed's request to those whom it serves.
func (c *Core) feedAnswered(f *feed, o state.Outcome, err error) {
	if err == ErrTimeout {
		return // each has a time of its own
	}
	empty := err == nil && o.Status == state.Decided && state.IsEmptyPage(o.Answer)
	waiters := f.waiters
	f.waiters = nil
	for _, w := range waiters {
		switch {
		case w.expired():
		//guard:follower-shares-only-request-that-was-sent-after-it-began false
		case !w.asked:
			f.waiters = append(f.waiters, w)
		case empty:
			w.atEnd = true
			w.timer.Reset(max(w.until-c.loop.Now(), 0))
			c.tail(f.to, w)
		default:
			w.finish(o, err)
		}
	}
}
