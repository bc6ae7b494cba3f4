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

var (
	// errBehind means that a call which would wait at the log's end is not known to be near it.
	errBehind = errors.New("not at the log's end")
	// errLeftOut means that all which a call has waited for is left out of the log.
	errLeftOut = errors.New("nothing to list")
)

// readLog answers a log call. gone is closed if the client leaves.
func (g *Gateway) readLog(ctx context.Context, gone <-chan struct{}, c *call, out *Reply) error {
	l := beginListing(c, out)
	defer l.end()
	for c.behind = c.behind || c.wait == 0; ; {
		if c.behind {
			switch err := g.fill(ctx, &l); {
			case err == nil && l.room < c.limit:
				return nil
			case err == nil:
				c.whole = true
			case !passing(err):
				return err
			case !c.whole:
				//guard:page-is-empty-only-at-logs-end l.cutShort(err) => nil
				return l.cutShort(err)
			default: // an empty page is right, so it need only wait on
				time.Sleep(min(leastPause, c.waitLeft()))
			}
		}
		verb := mail.Follow
		if c.whole {
			if verb = mail.Tail; c.waitLeft() <= 0 {
				return nil
			}
		}
		if err := l.take(g.awaitPage(c.to, c.waiting(verb, c.from), gone)); err != errBehind && err != errLeftOut {
			return err
		}
	}
}

// passing reports whether the same call may succeed later.
func passing(err error) bool {
	status := problemOf(err).Status
	return status == http.StatusTooManyRequests || status > http.StatusInternalServerError
}

// follows reports whether a call is to begin by waiting at the log's end.
func (c *call) follows() bool { return c.to != nil && c.wait > 0 }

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

// fill lists what the log holds now. Unless it fails, it has listed an entry or come to the log's end.
func (g *Gateway) fill(ctx context.Context, l *listing) error {
	r := l.to
	l.began, l.last = l.from, nil
	l.from = r.gaps.pass(l.endpoint, l.from)
	for least := 1; ; least = min(2*least, defaultLogLimit) { // some decisions may be left out
		o, err := g.readHistory(ctx, r, mail.Request{Verb: mail.History, From: l.from, Limit: max(l.room, least)}, l.wait == 0)
		page, err := pageOf(r, o, err)
		if err != nil && l.room == l.limit {
			return err
		}
		if err != nil {
			return nil // the client will meet it when it asks for more
		}
		l.out.json = slices.Grow(l.out.json, renderedSize(o, page))
		if err := l.add(page); err != nil {
			return err
		}
		if l.last == nil {
			l.last = new(o.Index)
		}
		if l.from > *l.last { // to wait for the present end, it would have to outrun the writes
			*l.last = min(o.Index, l.from-1)
			return nil
		}
		if l.room == 0 || l.room < l.limit && (len(l.out.json) > fillBytes || time.Since(l.start) > fillTime || g.pages.inside.Load() >= fillCalls) {
			return nil
		}
	}
}

// A listing is the answer to a log call, part written. The call's from rises past what is listed or left out.
type listing struct {
	*call
	out   *Reply
	room  int
	began uint64  // where it last began to read the history
	last  *uint64 // the route's latest index then, once a page has come
}

func beginListing(c *call, out *Reply) listing {
	out.Begin(http.StatusOK)
	out.Raw("entries", "[")
	return listing{call: c, out: out, room: c.limit}
}

func (l *listing) end() {
	l.out.Close(']')
	l.place(l.out)
	if l.to.ID != 0 {
		l.out.Text("route_id", l.to.RouteID().String())
	}
	l.out.End()
}

// place says how far the call has read, and in which log.
func (l *listing) place(out *Reply) {
	out.Number("next", int64(l.from))
	out.Header("mayfly-lineage", l.to.lineage)
	if l.last != nil {
		out.Header("mayfly-index", strconv.FormatUint(*l.last, 10))
	}
}

// cutShort returns the refusal of a call that has listed nothing. An empty page would say that the log ends.
// If it has passed decisions that are left out, the next try need not: its client is told, and the gateway remembers.
func (l *listing) cutShort(err error) error {
	if l.last == nil {
		return err
	}
	l.to.gaps.add(gap{l.endpoint, l.began, l.from})
	p := *problemOf(err)
	p.rendered = new(Reply)
	p.rendered.Begin(p.Status)
	p.rendered.Problem(p.Code, "the call has not come to an entry in time; ask again from next")
	l.place(p.rendered)
	p.rendered.End()
	return &p
}

// take lists what the group client has brought. After errBehind or errLeftOut, the call must go on.
func (l *listing) take(o state.Outcome, err error) error {
	page, err := pageOf(l.to, o, err)
	if l.behind = err == errBehind; err != nil {
		return err
	}
	if err := l.add(page); err != nil || l.room < l.limit || len(page.Decisions) == 0 {
		return err
	}
	l.whole = l.whole || len(page.Decisions) < l.limit || page.Next > o.Index
	l.behind = !l.whole
	return errLeftOut
}

// add lists a page that starts at l.from, as far as there is room.
func (l *listing) add(page state.Page) error {
	for i := range page.Decisions {
		d := &page.Decisions[i]
		if l.room == 0 {
			return nil
		}
		listed := len(l.out.json)
		if err := l.endpoint.Entry(l.out, d); err != nil {
			return broken(l.to, err)
		}
		if l.from = d.Index + 1; len(l.out.json) > listed {
			l.room--
		}
	}
	l.from = max(l.from, page.Next)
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
