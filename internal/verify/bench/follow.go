package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/memory"
	"github.com/ferrybook/mayfly/internal/base/sse"
	"github.com/ferrybook/mayfly/internal/verify/bench/httpclient"
	"github.com/ferrybook/mayfly/internal/verify/check"
	"github.com/ferrybook/mayfly/internal/verify/check/history"
)

// restFor is how often a follower that has nothing to wait for looks again.
const restFor = 20 * time.Millisecond

// A follower reads one route's log as it grows, as server-sent events. Like the
// Go client, it stays with one gateway until its stream fails or that gateway has long been slow.
type follower struct {
	load  *Load
	route *route

	mu       sync.Mutex
	gateway  int
	failures int             // in a row
	next     uint64          // it has seen every write before this index
	began    history.Time    // when it asked for its stream
	partial  []byte          // of an event
	entries  []history.Entry // a buffer
	unseen   []acknowledgment
	stopped  bool
	wrong    error // the answer that stopped it, if one did
}

// An acknowledgment is a write's decided answer reaching its customer.
type acknowledgment struct {
	index uint64
	at    time.Duration
}

// follow starts a follower on every route, at the end of what was written to prepare it.
func (l *Load) follow() {
	for _, r := range l.routes {
		r.follower = &follower{load: l, route: r, gateway: r.number, next: r.prepared + 1}
		r.follower.poll()
	}
}

// acknowledged starts the time that the follower takes to see a write. It may have seen it already.
func (f *follower) acknowledged(index uint64, now time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if index < f.next {
		f.load.series.Followed(now, now)
	} else {
		f.unseen = append(f.unseen, acknowledgment{index, now})
	}
}

// poll opens the next stream.
func (f *follower) poll() {
	l := f.load
	f.mu.Lock()
	from, gateway, stopped, resting := f.next, f.gateway, f.stopped, f.resting()
	f.began, f.partial = l.clock.Now(), f.partial[:0]
	f.mu.Unlock()
	switch {
	case stopped:
	case resting:
		l.pool.After(restFor, f.poll)
	default:
		request := httpclient.Request{Method: "GET", Path: "/v1/routes/" + f.route.name + "/log?from=" + strconv.FormatUint(from, 10), Events: f.take}
		l.pool.StartPoll(gateway, request, func(status int, body []byte, _ error) { l.pool.After(f.ended(status, body), f.poll) })
	}
}

// resting reports whether the load is hushed, and the follower has seen all. It then ends its stream at the
// next heartbeat, which comes within Promised. So a load that has been hushed for that long has no call open.
func (f *follower) resting() bool {
	return len(f.unseen) == 0 && f.load.pace.at(f.load.Elapsed()) == 0
}

// take reads a piece of the stream, and reports whether it wants more.
func (f *follower) take(piece []byte) bool {
	memory.Preload(f)
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.stopped {
		return false
	}
	memory.Preload(f.route.recorder) // these travel while the events are parsed
	memory.PreloadList(f.entries)
	memory.PreloadList(f.unseen)
	if len(f.partial) > 0 {
		piece = append(f.partial, piece...)
	}
	rest, err := f.read(piece)
	f.partial, f.failures = append(f.partial[:0], rest...), 0
	if f.wrong, f.stopped = err, err != nil; err == nil && len(f.entries) > 0 {
		f.see(f.entries)
	}
	return !f.stopped && !f.resting() && f.load.pool.Keeps(f.gateway)
}

// read sets f.entries to those of the whole events in a piece.
func (f *follower) read(piece []byte) (rest []byte, _ error) {
	parser := parsers.Get().(*history.Parser)
	defer parsers.Put(parser)
	for f.entries = f.entries[:0]; ; {
		size, whole, _ := sse.Split(piece, false)
		if size == 0 {
			return piece, nil
		}
		piece = piece[size:]
		event := sse.Parse(whole)
		if event.Data == nil {
			continue
		}
		e, err := parser.Entry(event.Data)
		if id, _ := strconv.ParseUint(string(event.ID), 10, 64); err != nil || id != e.Answer.Index {
			return nil, fmt.Errorf("the event %.200q", whole)
		}
		if !isOrders(e) {
			f.entries = append(f.entries, e)
		}
	}
}

// ended takes the end of a stream, and returns how long to wait before the next.
func (f *follower) ended(status int, body []byte) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case f.stopped, f.resting():
	case status == 200 && !f.load.pool.Keeps(f.gateway):
		f.gateway = rand.IntN(1 << 30)
	case status == 200, history.Answer{Status: uint16(status)}.Undecided():
		f.gateway++
		f.failures++
		return f.load.Profile.backoff(f.failures, status == 429)
	case status == 410: // the log was trimmed ahead of it, and it stays behind
		f.stopped = true
	default:
		f.stopped, f.wrong = true, fmt.Errorf("status %d: %.200s", status, body)
	}
	return 0
}

// see records some entries, and times the writes that they show.
func (f *follower) see(entries []history.Entry) {
	next := entries[len(entries)-1].Answer.Index + 1
	p := history.Poll{Start: f.began, End: f.load.clock.Now(), From: f.next, Next: next, Listing: history.ListingOf(entries)}
	f.route.recorder.Poll(p)
	f.reach(next, p.End.Sub(f.load.start))
}

func (f *follower) reach(next uint64, now time.Duration) {
	f.next = next
	waiting := f.unseen[:0]
	for _, a := range f.unseen {
		if a.index < next {
			f.load.series.Followed(a.at, now)
		} else {
			waiting = append(waiting, a)
		}
	}
	f.unseen = waiting
}

// catchingUp reports whether the follower may yet see an acknowledged write.
func (f *follower) catchingUp() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return !f.stopped && len(f.unseen) > 0
}

// stop ends the following. A write that is still unseen counts at its wait so far.
func (f *follower) stop() (unseen int, wrong error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.stopped = true
	for _, a := range f.unseen {
		f.load.series.Followed(a.at, f.load.Elapsed())
	}
	return len(f.unseen), f.wrong
}

// stopFollowers lets them catch up for a while, and returns what their history does not show.
func (l *Load) stopFollowers(ctx context.Context) (verdict check.Report) {
	if !l.Follow && l.Feed == 0 {
		return verdict
	}
	ctx, cancel := context.WithTimeout(ctx, l.Drain)
	defer cancel()
	behind := 0
	for _, r := range l.routes {
		for r.follower.catchingUp() && ctx.Err() == nil {
			time.Sleep(restFor)
		}
		unseen, wrong := r.follower.stop()
		if wrong != nil {
			verdict.Fail(check.NeverWrong, "%s: a follower got a wrong answer: %v", r.name, wrong)
		}
		if unseen > 0 {
			behind++
		}
	}
	if behind > 0 {
		verdict.Doubt(check.NeverWrong, "the followers of %d routes never saw every acknowledged write", behind)
	}
	return verdict
}
