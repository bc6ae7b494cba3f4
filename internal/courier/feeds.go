package courier

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A feed is the callers that wait at one index of a group's history. It keeps one request
// with the leader at a time, so a thousand of them cost the leader what one does.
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
	verb  mail.Verb
	limit int
	asked bool // the feed's request was sent after it began

	until time.Duration
	timer *loop.Timer
	empty state.Outcome // what it gets if nothing comes: Behind, until a leader has said that the history ends here
	done  func(state.Outcome, error)
}

// expire leaves w in its feed's list. Taking a crowd out one by one would hold up the loop for seconds.
func (w *waiter) expire() {
	done, empty := w.done, w.empty
	*w = waiter{}
	done(empty, nil)
}

func (w *waiter) expired() bool { return w.done == nil }

// follow has a call wait for decisions from r.From on, for r.Wait.
func (c *Courier) follow(d *destination, r mail.Request, done func(state.Outcome, error)) {
	f := d.feeds[r.From]
	if f == nil {
		f = &feed{to: d, from: r.From}
		d.feeds[r.From] = f
		c.loop.Defer(func() { c.sendFeed(f) })
	}
	w := &waiter{verb: r.Verb, limit: r.Limit, until: c.loop.Now() + r.Wait, empty: state.Outcome{Status: state.Behind}, done: done}
	w.timer = c.loop.After(min(max(r.Wait, 0), Deadline), w.expire)
	f.waiters = append(f.waiters, w)
}

// sendFeed sends the feed's next request, or ends the feed if nobody waits.
func (c *Courier) sendFeed(f *feed) {
	f.waiters = slices.DeleteFunc(f.waiters, (*waiter).expired)
	if len(f.waiters) == 0 {
		delete(f.to.feeds, f.from)
		return
	}
	r := mail.Request{Verb: mail.Tail, From: f.from}
	for _, w := range f.waiters {
		w.asked, r.Limit = true, max(r.Limit, w.limit)
		if w.verb == mail.Follow {
			r.Verb = mail.Follow
		}
	}
	c.start(f.to.Group, r, func(o state.Outcome, err error) {
		f.receive(o, err, c.loop.Now())
		c.loop.Defer(func() { c.sendFeed(f) })
	})
}

// receive gives the answer to the feed's request to those whom it serves.
func (f *feed) receive(o state.Outcome, err error, now time.Duration) {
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
		case w.verb == mail.Follow && !w.asked:
			f.waiters = append(f.waiters, w)
		case empty:
			w.verb, w.empty = mail.Tail, o
			w.timer.Reset(max(w.until-now, 0))
			f.waiters = append(f.waiters, w)
		default:
			w.timer.Stop()
			w.done(o, err)
		}
	}
}
