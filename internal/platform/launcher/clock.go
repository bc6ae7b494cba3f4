package launcher

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/base/linux"
	"github.com/ferrybook/mayfly/internal/platform"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/proto/vouch"
)

// A route whose workers are all on one machine has only that machine's clock, and one entry that is
// stamped too far ahead ends every hold. So a launcher has its clock checked before its first
// worker, after a leap, whenever a worker asks, and now and then for drift. While it is outvoted it runs no worker. A node
// that sees the leap waits longer than leapGrace before it believes the clock. One that starts
// afterwards cannot see it, so none starts until there is a new verdict. In case the launcher is
// stalled, it also posts each good verdict where its workers read it: see package vouch.
const (
	checkTimeout = 1500 * time.Millisecond
	lookEvery    = 100 * time.Millisecond // for a leap; and the least time between checks
	maxLeap      = 200 * time.Millisecond
	greatLeap    = 1500 * time.Millisecond // after which a verdict no longer stands
	leapGrace    = 1800 * time.Millisecond // for a new one, before the workers are ended
)

func (l *launcher) askUpOfClock() error {
	up, err := httpjson.NewClient(l.cfg.UpSecurity)
	if err != nil {
		return err
	}
	context.AfterFunc(l.life, up.Close)
	ask := func(ctx context.Context) (ahead int64, err error) {
		err = up.Get(ctx, l.cfg.Up, platform.ClockPath, &ahead)
		return ahead, err
	}
	if l.cfg.StandIn != nil && !l.cfg.Alone {
		ask = l.cfg.StandIn(up, l.cfg.Up, ask)
	}
	if !l.cfg.Alone {
		board, err := l.makeBoard()
		if err != nil {
			return err
		}
		l.verdict, ask = board.Verdict, posting(board, vouch.Offset, ask)
		//guard:launcher-checks-its-clock-when-worker-asks skip
		defer func() { go board.Listen(l.life, l.askForCheck) }()
	}
	l.watchClock(ask, leapSince(time.Now()))
	return nil
}

// makeBoard makes the board that each worker inherits.
func (l *launcher) makeBoard() (_ *vouch.Board, err error) {
	if l.nursery.board, err = linux.MemoryFile("board"); err != nil {
		return nil, err
	}
	board, err := vouch.Create(l.nursery.board)
	if err != nil {
		return nil, err
	}
	// From here on only the launcher's own mapping can change it, or one worker could vouch for a clock to all.
	if err := linux.Seal(l.nursery.board); err != nil {
		slog.Warn("this kernel cannot keep workers from changing the launcher's word on the clock", "err", err)
	}
	return board, nil
}

// posting returns a function that asks for a verdict, and posts it if it is good.
func posting(board *vouch.Board, offset func() int64, ask func(context.Context) (int64, error)) func(context.Context) (int64, error) {
	return func(ctx context.Context) (int64, error) {
		began, before := vouch.Now(), offset()
		ahead, err := ask(ctx)
		switch moved := time.Duration(offset()-before) * time.Millisecond; {
		case moved.Abs() > maxLeap:
			return 0, errors.New("the clock has leapt while it was being checked")
		case hasCode(err, platform.CodeClockAlone):
			board.PostAlone(before, began)
		case hasCode(err, platform.CodeClockTied):
			board.Renew(began)
		case err == nil && ahead == 0:
			board.Post(before, began)
		}
		return ahead, err
	}
}

func hasCode(err error, code string) bool {
	problem, refused := errors.AsType[*httpjson.Problem](err)
	return refused && problem.Code == code
}

// leapSince returns a function that tells how far the wall clock has parted from the monotonic one.
func leapSince(start time.Time) func() time.Duration {
	return func() time.Duration {
		now := time.Now()
		return now.Round(0).Sub(start) - now.Sub(start)
	}
}

// watchClock makes the first check, and leaves the rest to a goroutine. ask returns by how many
// milliseconds the clock is outvoted. While nobody can say, the last verdict stands, unless the
// clock leaps. Before the first there are no workers, since a clock is likeliest to be wrong just after a boot.
func (l *launcher) watchClock(ask func(context.Context) (int64, error), leap func() time.Duration) {
	//guard:machine-starts-no-worker-before-its-clock-is-checked skip
	l.setClock(unchecked)
	var checked time.Time  // when the last check began that had a verdict
	var leapt atomic.Int64 // as of then
	since := func() time.Duration { return (leap() - time.Duration(leapt.Load())).Abs() }
	l.mu.Lock()
	l.hasLeapt, l.checks.asked = func() bool { return since() > greatLeap }, make(chan struct{}, 1)
	l.mu.Unlock()
	check := func() error {
		ctx, cancel := context.WithTimeout(l.life, checkTimeout)
		defer cancel()
		began, offset := time.Now(), leap()
		ahead, err := ask(ctx)
		if hasCode(err, platform.CodeClockAlone) {
			err = nil
		}
		if err == nil {
			l.noteVerdict(time.Duration(ahead) * time.Millisecond)
			checked = began
			leapt.Store(int64(offset))
		}
		return err
	}
	// The machine's `up` starts its servers a moment before it answers them.
	err := check()
	for began := time.Now(); err != nil && time.Since(began) < 3*lookEvery; err = check() {
		clock.Sleep(l.life, lookEvery)
	}
	l.lives.Go(func() {
		complain := rate.Sometimes{Interval: time.Minute}
		for began := time.Now(); l.awaitNextCheck(began, err); {
			began = time.Now()
			if err = check(); err != nil && checked.IsZero() {
				complain.Do(func() { slog.Warn("this machine runs no worker until its clock has been checked", "err", err) })
			}
		}
	})
	//guard:leap-without-verdict-ends-workers skip
	l.lives.Go(l.watchLeaps)
}

// watchLeaps ends the workers if a leap goes without a verdict, before their nodes believe the clock.
func (l *launcher) watchLeaps() {
	for l.awaitEndOfDoze(); clock.Sleep(l.life, lookEvery); l.awaitEndOfDoze() {
		for seen, ended := time.Now(), false; l.hasLeapt() && l.life.Err() == nil; {
			//guard:leap-is-checked-at-once skip
			l.askForCheck()
			if clock.Sleep(l.life, lookEvery); l.hasLeapt() && !ended && time.Since(seen) >= leapGrace {
				ended = true
				l.mu.Lock()
				l.killWorkers()
				l.mu.Unlock()
				slog.Error("this machine runs no worker until its clock is set, or confirmed by the seeds and keepers, because it has leapt")
			}
		}
	}
}

// clockIsGood reports whether a worker may start. The caller has the lock.
func (l *launcher) clockIsGood() bool {
	//guard:no-worker-starts-between-leap-and-its-verdict (l.hasLeapt == nil || !l.hasLeapt()) => true
	return l.clock == believed && (l.hasLeapt == nil || !l.hasLeapt())
}

// verdictWillDo reports whether a worker may start under the verdict that it would read. A node that has left
// for a late verdict must be replaced elsewhere. But a route that is spread out checks its own clocks, so
// one node of each may start even then, unless it is the only one. The caller has the lock.
func (l *launcher) verdictWillDo(orders invocation.Orders) bool {
	if l.verdict == nil || !l.verdict().Late() {
		return true
	}
	for _, w := range l.workers {
		if w.Slot.Crew == orders.Slot.Crew && w.Slot.Node != orders.Slot.Node {
			return false
		}
	}
	return !slices.ContainsFunc(orders.Assignments, func(a invocation.Assignment) bool { return a.Group.Size() == 1 })
}

// A verdict is what other machines have last said of this one's clock.
type verdict uint8

const (
	believed verdict = iota
	unchecked
	outvoted
)

func (l *launcher) noteVerdict(ahead time.Duration) {
	switch {
	case ahead == 0 && l.setClock(believed) == outvoted:
		slog.Warn("this machine's clock agrees with the others' again, so it runs workers")
	case ahead != 0 && l.setClock(outvoted) != outvoted:
		slog.Error("this machine runs no worker until its clock is set, because most of the seeds' and keepers' clocks contradict it", "ahead", ahead.Round(time.Second/10))
	}
}

// setClock ends every worker unless the clock is believed, and returns the verdict before.
func (l *launcher) setClock(v verdict) (was verdict) {
	l.mu.Lock()
	defer l.mu.Unlock()
	was, l.clock = l.clock, v
	if v != believed {
		l.killWorkers()
	}
	return was
}

func (l *launcher) killWorkers() {
	for _, w := range l.workers {
		w.process.signal(syscall.SIGKILL)
	}
}
