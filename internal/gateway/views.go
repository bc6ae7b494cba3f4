package gateway

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

const (
	// viewPace is the least time between two reads of a view, and so between two events for each of its watchers.
	viewPace = 40 * time.Millisecond
	// viewLasts is the longest, in case the clock leaps.
	viewLasts = 10 * heartbeatEvery
	// readWorth is about how many writes a gateway can be shown for the cost of one read. That is weighed once in weighEvery.
	readWorth  = 2
	weighEvery = time.Second
)

// views are the reads of one route that are being watched.
//
// One goroutine follows the route's log, and marks the views of each scope that is written as stale. Each view
// has another, which reads it again, renders it once, and sends it to all who have room.
// So what a route pays does not grow with its watchers.
type views struct {
	mu      sync.Mutex // guards each view's fields from watchers on, and its watchers' places, too
	byScope map[string][]*view
	stop    context.CancelFunc // of the following
	index   atomic.Uint64      // that the latest read reflected
}

// A view is one read, kept up to date.
type view struct {
	endpoint *Endpoint
	query    state.Command
	render   Renderer
	stale    chan struct{}
	stop     context.CancelFunc

	watchers int
	shown    sight
	showings int                   // so far
	parked   map[*viewWatcher]bool // those who have had them all
	fresh    chan struct{}         // closed once a read that has yet to begin is shown
}

// A sight is what a view has shown. Only the latest is kept, so a slow watcher skips some.
type sight struct {
	tag    string
	events []byte
	err    error
}

// A viewWatcher is one client of a view.
type viewWatcher struct {
	views *views
	view  *view
	to    sink            // if the view may send to it
	first <-chan struct{} // the view's fresh, until that is closed
	wake  chan struct{}   // it is no longer parked

	// Its place.
	showings int
	tag      string
}

// join makes a call one of the watchers of its read. The first that it sees is as new as a plain read would be.
func (r *Route) join(c *call) *viewWatcher {
	vs, scope := &r.views, c.command.Scope
	vs.mu.Lock()
	defer vs.mu.Unlock()
	if len(vs.byScope) == 0 {
		ctx, stop := context.WithCancel(context.Background())
		vs.byScope, vs.stop = map[string][]*view{}, stop
		go r.markStale(ctx)
	}
	i := slices.IndexFunc(vs.byScope[scope], func(v *view) bool { return v.endpoint == c.endpoint && bytes.Equal(v.query.Body, c.command.Body) })
	if i < 0 {
		ctx, stop := context.WithCancel(context.Background())
		v := &view{
			endpoint: c.endpoint, query: c.command, render: c.render, stale: make(chan struct{}, 1), stop: stop,
			parked: map[*viewWatcher]bool{}, fresh: make(chan struct{}),
		}
		i, vs.byScope[scope] = len(vs.byScope[scope]), append(vs.byScope[scope], v)
		go r.refresh(ctx, v)
	}
	v := vs.byScope[scope][i]
	v.watchers++
	v.mark()
	w := &viewWatcher{views: vs, view: v, first: v.fresh, wake: make(chan struct{}, 1)}
	//guard:watcher-begins-with-read-that-began-after-it insert if v.shown.tag != "" { now := make(chan struct{}); close(now); w.first = now }
	return w
}

func (w *viewWatcher) leave() {
	vs, v, scope := w.views, w.view, w.view.query.Scope
	vs.mu.Lock()
	defer vs.mu.Unlock()
	delete(v.parked, w)
	if v.watchers--; v.watchers > 0 {
		return
	}
	v.stop()
	if vs.byScope[scope] = slices.DeleteFunc(vs.byScope[scope], func(other *view) bool { return other == v }); len(vs.byScope[scope]) == 0 {
		delete(vs.byScope, scope)
	}
	if len(vs.byScope) == 0 {
		vs.stop()
	}
}

// next returns what the view could not send by itself. It needs no timer: the view shows something at each heartbeat, while its route answers.
func (w *viewWatcher) next(ctx context.Context, _ time.Duration) ([]byte, error) {
	mu, v, until := &w.views.mu, w.view, w.first
	if until != nil { // it may have to wait for two reads, and is owed an answer in the time of one
		var cancel func()
		ctx, cancel = context.WithTimeoutCause(ctx, patience, groupclient.ErrTimeout)
		defer cancel()
	}
	mu.Lock()
	defer mu.Unlock()
	if until == nil && w.showings == v.showings {
		v.parked[w], until = true, w.wake
	}
	if w.first = nil; until != nil {
		mu.Unlock()
		select {
		case <-until:
		case <-ctx.Done():
		}
		mu.Lock()
		delete(v.parked, w)
	}
	s := v.shown
	if w.showings = v.showings; ctx.Err() != nil || s.err != nil || s.tag == w.tag {
		return nil, cmp.Or(context.Cause(ctx), s.err)
	}
	w.tag = s.tag
	return s.events, nil
}

// show sends a sight to the parked watchers. To wake each one's goroutine would cost several times as much, so that is only for those who need to wait.
func (v *view) show(s sight) {
	v.shown = s
	v.showings++
	for w := range v.parked {
		events := s.events
		if s.tag == w.tag {
			events = heartbeat
		}
		if s.err == nil && w.to != nil && w.to.tryWrite(events) {
			w.showings, w.tag = v.showings, s.tag
			continue
		}
		delete(v.parked, w)
		w.wake <- struct{}{}
	}
}

func (v *view) mark() {
	select {
	case v.stale <- struct{}{}:
	default:
	}
}

// markStale keeps the views' marks up until ctx is done.
func (r *Route) markStale(ctx context.Context) {
	for ctx.Err() == nil {
		if t := r.markWritten(ctx); t.busy {
			r.markBlindly(ctx, t)
		} else if ctx.Err() == nil {
			r.markAll() // so that their watchers hear of a route that is gone
			pause(ctx, mostPause/4)
		}
	}
}

// markWritten follows the log, until that fails or is too busy to be worth it. It finds the end afresh, so any view may have changed.
func (r *Route) markWritten(ctx context.Context) traffic {
	vs := &r.views
	end, err := r.Do(ctx, mail.Request{Verb: mail.History, From: math.MaxInt64, Limit: 1})
	r.markAll()
	t := traffic{since: time.Now(), index: end.Index}
	for page := (state.Page{Next: end.Index + 1}); err == nil && end.Status == state.Decided; {
		if t.weigh(vs, page.Next-1); t.busy {
			break
		}
		page, err = r.Tail(ctx, page.Next, heartbeatEvery)
		vs.mu.Lock()
		for i := range page.Decisions {
			for _, v := range vs.byScope[page.Decisions[i].Scope] {
				v.mark()
			}
		}
		vs.mu.Unlock()
	}
	return t
}

// markBlindly keeps every view stale, for as long as their reads show the log to be busy.
func (r *Route) markBlindly(ctx context.Context, t traffic) {
	for vs := &r.views; t.busy && clock.Sleep(ctx, viewPace/2); {
		r.markAll()
		t.weigh(vs, vs.index.Load())
	}
}

// traffic is how fast a route's log grows.
type traffic struct {
	since time.Time
	index uint64 // as of then
	busy  bool   // it costs more to be shown each write than to read all the views at their pace
}

func (t *traffic) weigh(vs *views, index uint64) {
	passed := time.Since(t.since)
	if passed < weighEvery {
		return
	}
	vs.mu.Lock()
	defer vs.mu.Unlock()
	reads := 0
	for _, all := range vs.byScope {
		reads += len(all) * int(passed/viewPace)
	}
	*t = traffic{time.Now(), index, index > t.index+uint64(readWorth*reads)}
}

func (r *Route) markAll() {
	r.views.mu.Lock()
	defer r.views.mu.Unlock()
	for _, all := range r.views.byScope {
		for _, v := range all {
			v.mark()
		}
	}
}

// refresh reads a view whenever it is stale, or time alone may have changed it.
func (r *Route) refresh(ctx context.Context, v *view) {
	vs := &r.views
	expiry, beat := time.NewTimer(viewLasts), time.NewTicker(heartbeatEvery)
	defer expiry.Stop()
	defer beat.Stop() // or the runtime keeps one that has just been reset
	show := func(s sight) {
		vs.mu.Lock()
		defer vs.mu.Unlock()
		v.show(s)
		beat.Reset(heartbeatEvery)
	}
	showAgain := func() {
		if !r.silent() {
			show(v.shown)
		}
	}
	var sent time.Time     // the last event
	var changes time.Time  // by time alone, or zero if it never does
	for ctx.Err() == nil { // the select alone might pick a timer that is due as well
		recheck := false
		select {
		case <-ctx.Done():
			return
		case <-beat.C:
			showAgain()
			continue
		case <-v.stale:
		case <-expiry.C:
			recheck = changes.IsZero() || time.Until(changes) > time.Second
		}
		vs.mu.Lock()
		fresh := v.fresh
		v.fresh = make(chan struct{})
		recheck = recheck && len(v.stale) == 0 // a newcomer is owed a read
		vs.mu.Unlock()

		began := time.Now()
		var s sight
		var lasts time.Duration
		looked := make(chan bool)
		go func() { s, lasts = r.look(ctx, v, recheck); looked <- true }()
		for done := false; !done; {
			select {
			case <-beat.C:
				if !sent.IsZero() {
					showAgain()
				}
			case done = <-looked:
			}
		}
		switch {
		case s.err == groupclient.ErrAsleep:
			s = v.shown
		case lasts == 0:
			changes = time.Time{}
		default:
			changes = began.Add(lasts)
		}
		if lasts = viewLasts; !changes.IsZero() {
			lasts = min(lasts, changes.Sub(began))
		}
		// The leader may have worked that out at any time since. Up to one pace is let pass, which spares a read just before each expiry.
		expiry.Reset(lasts - max(time.Since(began)-viewPace, 0))
		if s.err != nil || s.tag != v.shown.tag {
			time.Sleep(viewPace - time.Since(sent)) // the last read may have been slower than this
			show(s)
			sent = time.Now()
		} else {
			vs.mu.Lock()
			v.shown = s // for newcomers: it has a later index
			vs.mu.Unlock()
		}
		close(fresh)
		time.Sleep(viewPace - time.Since(began))
	}
}

// look reads a view, and returns when it must be read again if nothing is written, or 0 for never.
func (r *Route) look(ctx context.Context, v *view, recheck bool) (s sight, lasts time.Duration) {
	var o state.Outcome
	if s.err = r.stillListed(); s.err == nil {
		o, s.err = r.Do(ctx, mail.Request{Verb: mail.Read, Command: v.query, Recheck: recheck})
	}
	body := new(Reply)
	if s.err == nil {
		r.views.index.Store(o.Index)
		s.err = r.gateway.render(&call{Request: Request{endpoint: v.endpoint}, to: r.route, command: v.query, render: v.render}, o, body)
	}
	if s.err == nil && body.status != http.StatusOK {
		s.err = &Problem{Status: body.status, Code: "refused", rendered: body}
	}
	if s.err != nil {
		return s, mostPause / 4
	}
	var out Reply
	out.appendEvent(o.Index, func() error { out.json = append(out.json, bytes.TrimSpace(body.json)...); return nil })
	s.tag, s.events = strings.Clone(body.tag), out.json
	return s, o.Lasts
}
