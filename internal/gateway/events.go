package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/h2"
	"github.com/ferrybook/mayfly/internal/base/sse"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

const (
	// heartbeatEvery is the longest that an event stream is silent while its route answers.
	heartbeatEvery = 3 * time.Second
	mostPause      = time.Second
)

// heartbeat is a comment, which shows proxies and the client that the stream lives, and shows the gateway that the client does.
var heartbeat = []byte(":\n\n")

// acceptsEvents reports whether the value of an Accept header asks for server-sent events.
func acceptsEvents(accept string) bool {
	if len(accept) < len(sse.MediaType) {
		return false
	}
	for offer := range strings.SplitSeq(strings.ToLower(accept), ",") {
		kind, parameters, _ := strings.Cut(offer, ";")
		_, weight, weighted := strings.Cut(parameters, "q=")
		if strings.TrimSpace(kind) == sse.MediaType && (!weighted || strings.Trim(weight, "0. ") != "") {
			return true
		}
	}
	return false
}

// resume has a log call go on after the event that a Last-Event-ID header names.
func (c *call) resume(lastEventID string) error {
	if lastEventID == "" {
		return nil
	}
	index, err := strconv.ParseUint(lastEventID, 10, 63)
	if err != nil {
		return badRequest(errors.New("the Last-Event-ID header must be the id of an event, which is a whole number"))
	}
	c.from = index + 1
	return nil
}

// watch answers a call with server-sent events. It returns a refusal only if it has sent nothing.
func (g *Gateway) watch(ctx context.Context, c *call, w *response) error {
	due := time.Now().Add(patience)
	lookup, cancel := context.WithDeadline(ctx, due)
	defer cancel()
	for lookup.Err() == nil {
		r, err := g.Route(lookup, c.route, c.endpoint.Machine)
		if err == nil {
			err = g.watchRoute(ctx, c, r, due, w)
		}
		if err != errDelisted { // which says nothing of who has the name now
			return err
		}
	}
	return lookup.Err()
}

func (g *Gateway) watchRoute(ctx context.Context, c *call, r *Route, due time.Time, w *response) error {
	c.to = r.route
	if !g.watchers.enter(&r.watchers) {
		return errOverloaded
	}
	defer g.watchers.leave(&r.watchers)
	ctx, leave := r.whileAnswering(ctx)
	defer leave()
	if c.endpoint.Watched {
		watcher := r.join(c)
		watcher.to = w.to
		defer watcher.leave()
		return sendEvents(ctx, w, r, due, watcher.next)
	}
	http2, _ := w.to.(http2Sink)
	return sendEvents(ctx, w, r, due, (&logWatcher{Route: r, endpoint: c.endpoint, from: c.from, stream: http2.Stream}).next)
}

// sendEvents sends what next returns, until that fails or the client leaves. next waits for so long at most, and its
// bytes may be shared. It is not called while the client has yet to take the last, so a slow client only falls behind.
func sendEvents(ctx context.Context, w *response, r *Route, due time.Time, next func(context.Context, time.Duration) ([]byte, error)) error {
	events, err := firstEvents(ctx, due, next)
	if err != nil && problemOf(err) != errOverloaded {
		return err
	}
	w.header.Set("Content-Type", sse.MediaType)
	w.header.Set("X-Accel-Buffering", "no") // or nginx would hold the events back
	w.header.Set("Mayfly-Lineage", r.lineage)
	if r.ID != 0 {
		w.header.Set("Route-Id", r.RouteID().String())
	}
	for wait := leastPause; context.Cause(ctx) != context.Canceled; events, err = next(ctx, heartbeatEvery) {
		switch err = cmp.Or(context.Cause(ctx), err); {
		case err == nil:
			wait = leastPause
		case problemOf(err) == errOverloaded: // the client would only come back, at a greater cost
			pause(ctx, wait)
			wait = min(2*wait, mostPause)
		default: // the client hears all about it when it asks to go on
			w.Write([]byte(": " + problemOf(err).Code + "\n\n"))
			return nil
		}
		if len(events) == 0 && !r.silent() {
			events = heartbeat
		}
		if _, err := w.Write(events); err != nil || w.FlushError() != nil {
			return nil
		}
	}
	return nil
}

// firstEvents calls next for the first time, and waits for it only until an answer is due. The lookup of the route may have taken most of that time.
func firstEvents(ctx context.Context, due time.Time, next func(context.Context, time.Duration) ([]byte, error)) ([]byte, error) {
	var (
		events []byte
		err    error
		ended  = make(chan any, 1)
	)
	go func() {
		defer func() { ended <- recover() }()
		events, err = next(ctx, 0)
	}()
	select {
	case v := <-ended:
		if v != nil {
			panic(v) // for the handler to catch
		}
		return events, err
	case <-time.After(time.Until(due)):
		return nil, errTimeout
	}
}

// appendEvent appends an event, whose data is a JSON value that render appends. If that is nothing, there is no event.
func (r *Reply) appendEvent(id uint64, render func() error) error {
	before := len(r.json)
	r.json = append(strconv.AppendUint(append(r.json, "id: "...), id, 10), "\ndata: "...)
	start := len(r.json)
	err := render()
	if len(r.json) == start {
		r.json = r.json[:before]
		return err
	}
	if data := r.json[start:]; bytes.IndexByte(data, '\n') >= 0 || bytes.IndexByte(data, '\r') >= 0 { // in JSON they are only white space
		r.json = append(r.json[:start], strings.NewReplacer("\r", " ", "\n", " ").Replace(string(data))...)
	}
	r.json = append(r.json, "\n\n"...)
	return err
}

// A logWatcher is one client's place in a log.
type logWatcher struct {
	*Route
	endpoint *Endpoint
	from     uint64
	stream   *h2.Stream // nil with HTTP/1.1
}

func (l *logWatcher) next(ctx context.Context, wait time.Duration) ([]byte, error) {
	var taking *logWatcher
	if l.stream != nil && wait > 0 { // so the answer has begun
		taking = l
	}
	o, err := l.tail(ctx, l.from, wait, taking)
	if err != nil || o.Status != state.Decided {
		_, err = pageOf(l.route, o, err)
		return nil, err
	}
	l.from = max(l.from, state.NextOfPage(o.Answer))
	if state.IsEmptyPage(o.Answer) {
		return nil, nil
	}
	return l.events(o, new(Reply))
}

// take sends a short page from the group client's loop, if the client has room for it. To wake the watcher's
// goroutine, which would then ask for the next, costs twice as much. Whatever fails here is left to that.
func (l *logWatcher) take(o state.Outcome) (sent bool) {
	defer func() { _ = recover() }()
	if len(o.Answer) > shortPage {
		return false
	}
	out := spareReplies.Get().(*Reply)
	defer out.release()
	if events, err := l.events(o, out); err != nil || len(events) > 0 && !l.stream.TryWrite(events) {
		return false
	}
	l.from = state.NextOfPage(o.Answer)
	return true
}

// events returns a page as events: in out, unless the route's other watchers may want them.
func (l *logWatcher) events(o state.Outcome, out *Reply) ([]byte, error) {
	if l.watchers.inside.Load() == 1 || len(o.Answer) > sharedPage {
		return l.render(o, out)
	}
	last := &l.rendered
	last.Lock()
	defer last.Unlock()
	if last.page != &o.Answer[0] || last.endpoint != l.endpoint {
		last.page, last.endpoint = &o.Answer[0], l.endpoint
		//guard:shared-events-have-their-own-bytes new(Reply) => out
		last.events, last.err = l.render(o, new(Reply))
	}
	return last.events, last.err
}

// sharedPage is the largest page whose events a route keeps for its other watchers.
const sharedPage = 32 << 10

// A renderedPage is a route's latest page as events. The group client gives the same bytes to all who wait at one index.
type renderedPage struct {
	sync.Mutex
	page     *byte
	endpoint *Endpoint
	events   []byte
	err      error
}

func (l *logWatcher) render(o state.Outcome, out *Reply) ([]byte, error) {
	page := &out.page
	if err := page.View(o.Answer); err != nil {
		return nil, broken(l.route, err)
	}
	defer clear(page.Decisions) // or they would keep its bytes alive
	out.Begin(http.StatusOK)
	out.json = slices.Grow(out.json[:0], renderedSize(o, *page))
	before := -1 // the length of the events, up to the last decision's
	for i := range page.Decisions {
		d := &page.Decisions[i]
		before = len(out.json)
		if err := out.appendEvent(d.Index, func() error { return l.endpoint.Entry(out, d) }); err != nil {
			return nil, broken(l.route, fmt.Errorf("the entry at index %d: %w", d.Index, err))
		}
	}
	//guard:stream-says-how-far-it-has-read false
	if len(out.json) == before { // or once that is trimmed, the client could not tell that it has missed nothing
		out.json = fmt.Appendf(out.json, ": %s%d\n\n", sse.Next, page.Next)
	}
	return out.json, nil
}
