package gateway

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

const (
	maxPages = 384 // log calls that read at once
	maxWaits = 1 << 16

	// A call takes further pages only while all of these hold. Any page that is
	// not empty makes a right answer, so stopping early is always allowed.
	fillBytes = 4 << 20
	fillTime  = 2 * time.Second
	fillCalls = 16

	firstPoll = 10 * time.Millisecond
	lastPoll  = 200 * time.Millisecond
)

// readLog answers a log call. gone is closed if the client leaves.
func (g *Gateway) readLog(ctx context.Context, gone <-chan struct{}, r *route, c *call, out *reply) error {
	out.begin(http.StatusOK)
	out.raw("entries", "[")
	l := listing{out: out, next: c.from, room: c.limit}
	if err := g.fill(ctx, r, c, &l); err != nil {
		return err
	}
	if l.room == c.limit && c.wait > 0 {
		// This call has itself seen the log's end, after it began. Whatever it
		// lists from here on, or nothing, misses no write acknowledged before.
		if !g.waits.enter(&r.waits) {
			return errOverloaded
		}
		page, ok := g.await(r, l.next, c.start.Add(c.wait), gone)
		g.waits.leave(&r.waits)
		if ok {
			if err := l.add(page); err != nil {
				return broken(r, err)
			}
		}
	}
	out.close(']')
	out.number("next", int64(l.next))
	out.end()
	return nil
}

// A listing is the answer to a log call, part written.
type listing struct {
	out  *reply
	next uint64 // every entry from the call's start up to here is listed
	room int
}

// add lists what is new in a page that starts at or before l.next.
func (l *listing) add(page state.Page) error {
	for i := range page.Decisions {
		d := &page.Decisions[i]
		if d.Index < l.next {
			continue
		}
		if l.room == 0 {
			return nil
		}
		if err := l.out.entry(d); err != nil {
			return err
		}
		l.next, l.room = d.Index+1, l.room-1
	}
	l.next = max(l.next, page.Next)
	return nil
}

// fill lists what the log holds now.
func (g *Gateway) fill(ctx context.Context, r *route, c *call, l *listing) error {
	if !g.pages.enter(&r.pages) {
		return errOverloaded
	}
	defer g.pages.leave(&r.pages)
	for {
		page, last, err := g.page(ctx, r, l.next, l.room)
		if err != nil && l.room == c.limit {
			return err
		}
		if err != nil {
			return nil // the client will meet it when it asks for more
		}
		if err := l.add(page); err != nil {
			return broken(r, err)
		}
		if len(page.Decisions) == 0 || l.next > last || l.room == 0 ||
			len(l.out.json) > fillBytes || time.Since(c.start) > fillTime || g.pages.inside.Load() > fillCalls {
			return nil
		}
	}
}

// page reads a stretch of the route's history, and learns its last index.
func (g *Gateway) page(ctx context.Context, r *route, from uint64, limit int) (page state.Page, last uint64, err error) {
	o, err := g.backend.Courier.Do(ctx, r.Group, mail.Request{Verb: mail.History, From: from, Limit: limit})
	switch {
	case err != nil:
		return page, 0, err
	case o.Status == state.Trimmed:
		return page, 0, &problem{status: http.StatusGone, code: "log_trimmed", detail: "the log no longer reaches back so far", first: o.Index}
	case o.Status != state.Decided:
		return page, 0, broken(r, errUnexpectedStatus)
	}
	if page, err = state.DecodePage(o.Answer); err != nil {
		return page, 0, broken(r, err)
	}
	return page, o.Index, nil
}

// A tail is the calls that wait at the end of one route's log. One goroutine
// polls for them all, so a thousand followers cost the route what one does.
type tail struct {
	mu      sync.Mutex
	waiters []*waiter
	polling bool
}

type waiter struct {
	from  uint64
	found chan state.Page
}

// await waits for a page that starts at or before from, and has an entry at or
// after it.
func (g *Gateway) await(r *route, from uint64, until time.Time, gone <-chan struct{}) (_ state.Page, ok bool) {
	t, w := &r.tail, &waiter{from, make(chan state.Page, 1)}
	t.mu.Lock()
	t.waiters = append(t.waiters, w)
	if !t.polling {
		t.polling = true
		go g.poll(r)
	}
	t.mu.Unlock()

	select {
	case page := <-w.found:
		return page, true
	case <-time.After(time.Until(until)):
	case <-gone:
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waiters = slices.DeleteFunc(t.waiters, func(other *waiter) bool { return other == w })
	return state.Page{}, false
}

func (g *Gateway) poll(r *route) {
	for pause := firstPoll; ; pause = min(2*pause, lastPoll) {
		time.Sleep(pause)
		from, ok := r.tail.earliest()
		if !ok {
			return
		}
		page, _, err := g.page(context.Background(), r, from, defaultLogLimit)
		if err == nil && len(page.Decisions) > 0 {
			r.tail.deliver(from, page)
			pause = firstPoll / 2
		}
	}
}

// earliest returns the lowest index that anyone waits for. If nobody waits, the
// poller must end.
func (t *tail) earliest() (from uint64, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i, w := range t.waiters {
		if i == 0 || w.from < from {
			from = w.from
		}
	}
	t.polling = len(t.waiters) > 0
	return from, t.polling
}

// deliver hands a page that was read from an index to those whom it satisfies.
// One who has since come to wait for an earlier index would miss entries.
func (t *tail) deliver(from uint64, page state.Page) {
	last := page.Decisions[len(page.Decisions)-1].Index
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waiters = slices.DeleteFunc(t.waiters, func(w *waiter) bool {
		satisfied := from <= w.from && w.from <= last
		if satisfied {
			w.found <- page
		}
		return satisfied
	})
}
