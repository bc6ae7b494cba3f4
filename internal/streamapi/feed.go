package streamapi

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/streams"
)

const (
	maxWatchers = 1 << 14   // of one group
	maxUnread   = 256 << 10 // bytes that wait for one watcher. Beyond, it must read for itself
	// feedLingers is how long a feed runs on without watchers, so that it lasts from one long poll to the next.
	feedLingers = 2 * time.Second
)

// A feed follows a group's history once, for all of a gateway's readers that wait on its streams.
type feed struct {
	group *group

	mu       sync.Mutex
	watchers map[string]map[*watcher]bool // by path
	count    int
	from     uint64    // the index from which it has followed, or 0 if it is not running
	idle     time.Time // since when it has had no watchers
}

// A watcher is told of each append to one stream, from when it began to watch.
type watcher struct {
	feed *feed
	path string
	bell chan struct{} // rung when there is news

	// These are under the feed's lock.
	events []event
	unread int
	unsure bool // it may have missed something
}

// An event is an append, or with no ID any other change that a reader must learn of.
type event struct {
	index      uint64
	id         streams.ID
	from, tail streams.Offset
	data       []byte
	closed     bool
}

func (f *feed) init(g *group) { f.group, f.watchers = g, map[string]map[*watcher]bool{} }

func (f *feed) watch(path string) (*watcher, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.count == maxWatchers {
		return nil, errOverloaded
	}
	w := &watcher{feed: f, path: path, bell: make(chan struct{}, 1)}
	if f.watchers[path] == nil {
		f.watchers[path] = map[*watcher]bool{}
	}
	f.watchers[path][w] = true
	f.count++
	return w, nil
}

func (w *watcher) close() {
	f := w.feed
	f.mu.Lock()
	defer f.mu.Unlock()
	if delete(f.watchers[w.path], w); len(f.watchers[w.path]) == 0 {
		delete(f.watchers, w.path)
	}
	f.count, f.idle = f.count-1, time.Now()
}

// extend adds the appends that have come to a page that is up to date, and was read after the watch began.
// It reports whether the page is then known to lack nothing that the feed has passed, or will.
func (w *watcher) extend(p *page) (sure bool) {
	f := w.feed
	f.mu.Lock()
	if f.from == 0 && !w.unsure { // else the page is about to be read again
		f.from = p.index + 1
		go f.run(f.from)
	}
	//guard:follower-reads-what-came-before-the-feed f.from <= p.index+1 => true
	events, sure := w.events, !w.unsure && f.from <= p.index+1
	w.events, w.unread, w.unsure = nil, 0, false
	f.mu.Unlock()
	for _, e := range events {
		if e.index <= p.index {
			continue
		}
		//guard:follower-takes-only-what-follows-on e.id != p.head.ID || e.from != p.next => e.id == 0
		if e.id != p.head.ID || e.from != p.next {
			return false
		}
		if p.next = e.tail; len(p.data) == 0 {
			p.data = slices.Clip(e.data) // all of the stream's watchers share it
		} else {
			p.data = append(p.data, e.data...)
		}
		p.head.Tail, p.head.Closed = e.tail, e.closed
	}
	return sure
}

// doubt makes the next extend unsure.
func (w *watcher) doubt() {
	w.feed.mu.Lock()
	defer w.feed.mu.Unlock()
	w.unsure = true
}

func (w *watcher) ring() {
	select {
	case w.bell <- struct{}{}:
	default:
	}
}

// run follows the group until nobody watches, or something goes wrong. The watchers then read for themselves, and start it again.
func (f *feed) run(from uint64) {
	for {
		began := time.Now()
		next, err := f.group.server.cluster.Tail(context.Background(), f.group.name, from, feedLingers)
		for i := 0; i < len(next.Decisions) && err == nil; i++ {
			err = f.spread(&next.Decisions[i])
		}
		if err != nil {
			time.Sleep(time.Until(began.Add(retryFeed)))
		}
		if from = max(from, next.Next); f.stop(err != nil) {
			return
		}
	}
}

// retryFeed is the least time between a feed's failures.
const retryFeed = 100 * time.Millisecond

// stop marks the feed as not running, if it has failed or is not needed.
func (f *feed) stop(failed bool) (stopped bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !failed && (f.count > 0 || time.Since(f.idle) < feedLingers) {
		return false
	}
	f.from = 0
	for _, watchers := range f.watchers {
		for w := range watchers {
			w.unsure = true
			w.ring()
		}
	}
	return true
}

// errAbridged stops a feed that is so far behind that the history has given up a command's body.
var errAbridged = errors.New("the history no longer has the appends")

// spread tells the watchers what a command has done to their streams.
func (f *feed) spread(d *state.Decision) error {
	if d.Status != state.Decided || len(d.Answer) == 0 {
		return nil
	}
	if len(d.Body) == 0 {
		return errAbridged
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	err := streams.EachOp(d.Body, d.Answer, func(op *streams.Op, r *streams.Result) {
		watchers, e := f.watchers[op.Path], event{index: d.Index}
		switch {
		case watchers == nil:
			return
		case op.Verb == streams.Append && r.Verdict == streams.Done && op.Upload.Token == 0:
			e = event{d.Index, r.ID, r.From, r.Tail, bytes.Clone(op.Data), r.Closed}
		case op.Verb == streams.Append && r.Verdict == streams.Done, op.Verb == streams.Create, op.Verb == streams.Delete:
		case r.ID != 0 && r.Verdict != streams.Gone: // else it has expired
			return
		}
		for w := range watchers {
			if w.unread += len(e.data) + 64; w.unread > maxUnread {
				w.events, w.unsure = nil, true
			} else {
				w.events = append(w.events, e)
			}
			w.ring()
		}
	})
	if err != nil {
		return broken(f.group.name, err)
	}
	return nil
}
