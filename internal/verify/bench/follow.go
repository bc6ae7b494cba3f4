package bench

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/bench/httpclient"
	"github.com/ferrybook/mayfly/internal/verify/check"
	"github.com/ferrybook/mayfly/internal/verify/check/history"
)

const (
	// longPoll is the query of a follower's call, but for the index. The wait is shorter
	// than Promised, so that a load which has been hushed for that long has no call open.
	longPoll = "/log?limit=1000&wait_ms=4000&from="
	// restFor is how often a follower that has nothing to wait for looks again.
	restFor = 20 * time.Millisecond
)

// A follower reads one route's log as it grows, with one long poll after another. Like a
// consumer with a connection of its own, it stays with one gateway until a call fails.
type follower struct {
	load  *Load
	route *route

	mu       sync.Mutex
	gateway  int
	failures int    // in a row
	next     uint64 // it has seen every write before this index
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

// poll makes the next call. While the load is hushed, a follower that has seen all rests too.
func (f *follower) poll() {
	l := f.load
	f.mu.Lock()
	from, gateway, stopped := f.next, f.gateway, f.stopped
	resting := len(f.unseen) == 0 && l.pace.at(l.Elapsed()) == 0
	f.mu.Unlock()
	switch {
	case stopped:
	case resting:
		l.pool.After(restFor, f.poll)
	default:
		request := httpclient.Request{Method: "GET", Path: "/v1/routes/" + f.route.name + longPoll + strconv.FormatUint(from, 10)}
		start := l.clock.Now()
		l.pool.StartPoll(gateway, request, func(status int, body []byte, _ error) {
			l.pool.After(f.answered(history.Poll{Start: start, End: l.clock.Now(), From: from}, status, body), f.poll)
		})
	}
}

// answered takes the end of a call, and returns how long to wait before the next.
func (f *follower) answered(p history.Poll, status int, body []byte) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case f.stopped:
	case history.Answer{Status: uint16(status)}.Undecided():
		f.gateway++
		f.failures++
		return f.load.Profile.backoff(f.failures, status == 429)
	case status == 410: // the log was trimmed ahead of it, and it stays behind
		f.stopped = true
	default:
		f.wrong = f.see(p, status, body)
		f.failures, f.stopped = 0, f.wrong != nil
	}
	return 0
}

// see records a page, and times the writes that it has shown.
func (f *follower) see(p history.Poll, status int, body []byte) error {
	if status != 200 {
		return fmt.Errorf("status %d: %.200s", status, body)
	}
	parser := parsers.Get().(*history.Parser)
	defer parsers.Put(parser)
	entries, next, err := parser.Log(body)
	if err != nil {
		return err
	}
	p.Next, p.Listing = next, history.ListingOf(entries)
	f.route.recorder.Poll(p)
	f.next = next

	waiting := f.unseen[:0]
	for _, a := range f.unseen {
		if a.index < next {
			f.load.series.Followed(a.at, p.End.Sub(f.load.start))
		} else {
			waiting = append(waiting, a)
		}
	}
	f.unseen = waiting
	return nil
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
	if !l.Follow {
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
