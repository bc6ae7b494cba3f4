package gateway

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

const (
	maxWaits = 1 << 16

	// A call takes further pages only while all of these hold. Any page that is
	// not empty makes a right answer, so stopping early is always allowed.
	fillBytes = 4 << 20
	fillTime  = 2 * time.Second
	fillCalls = 16
)

// errBehind means that a call which would wait at the log's end is not known to be near it.
var errBehind = errors.New("not at the log's end")

// readLog answers a log call. gone is closed if the client leaves.
func (g *Gateway) readLog(ctx context.Context, gone <-chan struct{}, c *call, out *Reply) error {
	l := beginListing(c, out)
	err := errBehind
	if c.follows() {
		err = l.take(g.awaitPage(c.to, c.waiting(mail.Follow, l.next), gone))
	}
	for err == errBehind {
		err = g.fill(ctx, c, &l)
		if err == nil && l.room == c.limit && c.waitLeft() > 0 {
			// This call has now seen the log's end, after it began. Whatever it lists
			// from here on, or nothing, misses no write acknowledged before.
			err = l.take(g.awaitPage(c.to, c.waiting(mail.Tail, l.next), gone))
		}
	}
	l.end()
	return err
}

// follows reports whether a call is to begin by waiting at the log's end.
func (c *call) follows() bool { return c.to != nil && c.wait > 0 && !c.behind }

func (c *call) waitLeft() time.Duration { return c.wait - time.Since(c.start) }

// dispatchWait has the group client wait at the log's end.
func (g *Gateway) dispatchWait(r *route, request mail.Request, done func(state.Outcome, error)) error {
	if !g.waits.enter(&r.waits) {
		return errOverloaded
	}
	g.backend.Dispatch(r.Group, request, func(o state.Outcome, err error) {
		g.waits.leave(&r.waits) // and no sooner: the group client waits on for a client that has left
		done(o, err)
	})
	return nil
}

// awaitPage is dispatchWait, and waits. gone is closed if the client leaves.
func (g *Gateway) awaitPage(r *route, request mail.Request, gone <-chan struct{}) (state.Outcome, error) {
	type result struct {
		state.Outcome
		err error
	}
	done := make(chan result, 1)
	if refusal := g.dispatchWait(r, request, func(o state.Outcome, err error) { done <- result{o, err} }); refusal != nil {
		return state.Outcome{}, refusal
	}
	select {
	case <-gone:
		return state.Outcome{}, context.Canceled
	case got := <-done:
		return got.Outcome, got.err
	}
}

// waiting returns the request by which a call waits at an index, for as long as it may.
func (c *call) waiting(verb mail.Verb, from uint64) mail.Request {
	return mail.Request{Verb: verb, From: from, Limit: c.limit, Wait: c.waitLeft()}
}

// fill lists what the log holds now.
func (g *Gateway) fill(ctx context.Context, c *call, l *listing) error {
	r := c.to
	for least := 1; ; least = min(2*least, defaultLogLimit) { // some decisions may be left out
		o, err := g.readHistory(ctx, r, mail.Request{Verb: mail.History, From: l.next, Limit: max(l.room, least)}, c.wait == 0)
		page, err := pageOf(r, o, err)
		if err != nil && l.room == c.limit {
			return err
		}
		if err != nil {
			return nil // the client will meet it when it asks for more
		}
		l.last = new(o.Index)
		l.out.json = slices.Grow(l.out.json, renderedSize(o, page))
		if err := l.add(page); err != nil {
			return err
		}
		if len(page.Decisions) == 0 || l.next > o.Index || l.room == 0 ||
			l.room < c.limit && (len(l.out.json) > fillBytes || time.Since(c.start) > fillTime || g.pages.inside.Load() >= fillCalls) {
			return nil
		}
	}
}

// A listing is the answer to a log call, part written.
type listing struct {
	route *route
	entry func(*Reply, *state.Decision) error
	out   *Reply
	next  uint64 // every entry from the call's start up to here is listed
	room  int
	last  *uint64 // the route's latest index, if the history has been read
}

func beginListing(c *call, out *Reply) listing {
	out.Begin(http.StatusOK)
	out.Raw("entries", "[")
	return listing{route: c.to, entry: c.endpoint.Entry, out: out, next: c.from, room: c.limit}
}

func (l *listing) end() {
	l.out.Close(']')
	l.out.Number("next", int64(l.next))
	if l.route.ID != 0 {
		l.out.Text("route_id", l.route.RouteID().String())
	}
	if l.last != nil {
		l.out.Header("mayfly-index", strconv.FormatUint(*l.last, 10))
	}
	l.out.End()
}

// take lists what the group client has brought. If all of that is left out, the log may have more, and it returns errBehind.
func (l *listing) take(o state.Outcome, err error) error {
	page, err := pageOf(l.route, o, err)
	if err != nil {
		return err
	}
	room := l.room
	if err := l.add(page); err != nil || l.room < room || len(page.Decisions) == 0 {
		return err
	}
	return errBehind
}

// add lists a page that starts at l.next, as far as there is room.
func (l *listing) add(page state.Page) error {
	for i := range page.Decisions {
		d := &page.Decisions[i]
		if l.room == 0 {
			return nil
		}
		listed := len(l.out.json)
		if err := l.entry(l.out, d); err != nil {
			return broken(l.route, err)
		}
		if l.next = d.Index + 1; len(l.out.json) > listed {
			l.room--
		}
	}
	l.next = max(l.next, page.Next)
	return nil
}

// renderedSize returns a little more than a page is likely to take as JSON.
func renderedSize(o state.Outcome, p state.Page) int { return len(o.Answer) + 192*len(p.Decisions) }

// pageOf returns the stretch of a route's history that the group client has brought.
func pageOf(r *route, o state.Outcome, err error) (state.Page, error) {
	switch {
	case err != nil:
		return state.Page{}, err
	case o.Status == state.Behind:
		return state.Page{}, errBehind
	case o.Status == state.Trimmed:
		return state.Page{}, &Problem{Status: http.StatusGone, Code: "log_trimmed", Detail: "the log no longer reaches back so far", first: o.Index}
	case o.Status != state.Decided:
		return state.Page{}, broken(r, errUnexpectedStatus)
	}
	page, err := state.DecodePage(o.Answer)
	if err != nil {
		return state.Page{}, broken(r, err)
	}
	return page, nil
}
