package witness

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/internal/shard"
)

// A lookout gives a shard's [rollback.Asker] the time, the network, its data folder and its store.
// It has no goroutine. The shard's loop calls tend in every turn, so that asking wakes no thread.
type lookout struct {
	d *disk

	told   atomic.Pointer[History] // the latest that any machine may have been told
	given  atomic.Pointer[receipt] // the latest
	doubts chan struct{}           // has a value if the last count should be noted again
	// forsaken is nil unless no `up` notes the shard's counts. See deputy.go.
	forsaken atomic.Pointer[proxy]
	pulse    pulse
	jobs     sync.WaitGroup

	mu sync.Mutex
	post
	asker  *rollback.Asker
	ctx    context.Context // of the turn, for its jobs
	closed bool
	rest   []rollback.Machine
	paused pause     // the last that the asker has been told of
	tended time.Time // the last turn
	stepper
	handover
}

// newLookout returns that of a disk which has been judged. It has nobody to ask until it is given a receipt.
func newLookout(d *disk) *lookout {
	l := &lookout{d: d, doubts: make(chan struct{}, 1), post: newPost(d.cfg.ControlSecurity)}
	l.asker = rollback.NewAsker(l, d.cfg.Number, d.firstStep, draw)
	l.given.Store(&receipt{})
	return l
}

// tend does what is due, without waiting.
func (l *lookout) tend(ctx context.Context, lease *shard.Lease, d rollback.Demand) (g rollback.Grant, again time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return g, CountEvery
	}
	wall := time.Now()
	now := wall.Sub(processStart)
	l.ctx = ctx
	l.noticePause(now, wall)
	l.collect(func(a *rollback.Answer) { l.asker.Hear(now, a, false) })
	again = l.tendSteps(now, lease)
	g, soon := l.asker.Tend(now, d)
	return g, min(again, soon)
}

// noticePause's caller holds mu.
func (l *lookout) noticePause(now time.Duration, wall time.Time) {
	if p := l.pulse.lastPause(); p != l.paused {
		l.paused = p
		l.asker.Away(now, p.left)
	}
	// The monotonic clock stands still while a machine is suspended.
	if !l.tended.IsZero() {
		l.asker.Slept(now, max(wall.Sub(l.tended), wall.Round(0).Sub(l.tended)))
	}
	l.tended = wall
}

// start runs a job in the background, and then what that returns under mu. The caller holds mu.
func (l *lookout) start(job func(context.Context) (then func())) {
	l.startBy(func(run func()) { go run() }, job)
}

func (l *lookout) startBy(begin func(run func()), job func(context.Context) (then func())) {
	ctx := l.ctx
	if l.closed {
		return
	}
	l.jobs.Add(1)
	begin(func() {
		defer l.jobs.Done()
		then := job(ctx)
		l.mu.Lock()
		defer l.mu.Unlock()
		then()
	})
}

func (l *lookout) Call(to rollback.Machine, q rollback.Question) {
	client, patience := l.d.others, rollback.Longest
	switch given := l.given.Load(); {
	case q.Duty == rollback.ToSave:
		patience = stagePatience
	case !isAmong(given.Others, to.Host) && !isAmong(given.Takers, to.Host):
		client = client.Once()
	}
	addresses := l.addressesOf(to, q.Duty)
	l.start(func(ctx context.Context) func() {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		a, err := callAny(ctx, client, addresses, q)
		isLate := ctx.Err() != nil
		return func() {
			switch {
			case err == nil:
				l.asker.Hear(uptime(), &a, true)
			case q.Duty == rollback.ToSave || !isLate:
				l.asker.Refused(uptime(), q.Number)
			}
			if q.Duty == rollback.ToSave && (reply[any]{err: err}).isUp() {
				l.trouble = cmp.Or(l.trouble, fmt.Errorf("%s: %w", to.Host, err))
			}
		}
	})
}

func (l *lookout) Lacks(runs []byte) bool {
	known, err := decodeRecollection(runs)
	return err == nil && known.knowsBetter(*l.told.Load())
}

func (l *lookout) Recount() {
	select {
	case l.doubts <- struct{}{}:
	default:
	}
}

var sayBlocked = rate.Sometimes{Interval: 10 * time.Minute}

// Warn does not have the loop wait for the log.
func (l *lookout) Warn(w rollback.Warning, of rollback.Machine) {
	switch {
	case w == rollback.ClockLeapt:
		go slog.Warn("another machine's clock has leapt, or this machine was paused", "machine", of.Host)
	case l.forsaken.Load() == nil:
		sayBlocked.Do(func() {
			go slog.Warn("store calls cost more than they need, because a machine answers no datagrams: open its base port for UDP too", "address", of.Address)
		})
	}
}

// announce is told of a history before any machine is. It returns an error if the shard must start again, and else whether it doubts its clock.
func (l *lookout) announce(h History) (inDoubt bool, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch l.asker.Fate() {
	case rollback.Behind:
		return false, errRestart
	case rollback.Absent:
		return false, errAbsent
	}
	l.told.Store(&h)
	l.asker.Counted(h.last().Boot, h.last().Count)
	return l.asker.InDoubt(), nil
}

func (l *lookout) hasForked() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.asker.HasForked()
}

func (l *lookout) findBehind() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.asker.FindBehind()
}

func (l *lookout) findForked() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.asker.FindForked()
	l.Recount()
}

// follow is told that a count was noted, and when its round began.
func (l *lookout) follow(began time.Time, given receipt) {
	last := l.given.Swap(&given)
	l.mu.Lock()
	defer l.mu.Unlock()
	if given.Digest != last.Digest {
		l.rest = toAsk(given.Rest)
		for _, m := range l.rest {
			l.Find(m.Address)
		}
	}
	c := rollback.Circle{Members: toAsk(given.Others), Quorum: given.Quorum, Seats: given.Seats, Chiefs: toAsk(given.Takers), Rest: l.rest, Shards: given.Shards}
	for _, machines := range [][]rollback.Machine{c.Members, c.Chiefs} {
		for i, m := range machines {
			if machines[i].Seed = slices.Contains(given.Seeds, m.Host); !slices.ContainsFunc(last.Others, func(o topology.Machine) bool { return o.Control == m.Address }) {
				l.Find(m.Address)
			}
		}
	}
	l.asker.Seat(c)
	l.seatPanel(given)
	l.asker.Noted(uptime(), began.Sub(processStart), given.Steady)
}

// settleDoubts calls repeat whenever the last count should be noted again, until ctx is done.
func (l *lookout) settleDoubts(ctx context.Context, repeat func() error) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.doubts:
		}
		repeat() // a refusal is repeated to the count that follows
		clock.Sleep(ctx, rollback.Late)
	}
}

// close waits for the jobs, whose context is done. So no mark is written over one of the shard's next run.
func (l *lookout) close() {
	l.mu.Lock()
	l.closed = true
	l.Close()
	l.mu.Unlock()
	l.jobs.Wait()
	l.d.home.close()
}

// askTheRest fails if any machine outside the circle knows better than a history. Each has a second.
// It is for a shard that has cause to think that it has been paused.
func (d *disk) askTheRest(ctx context.Context, h History, rest []topology.Machine) error {
	if len(rest) == 0 {
		return nil
	}
	once, own := d.others.Once(), report{d.cfg.Number: {{Boot: h.last().Boot, Count: h.last().Count}}}
	for _, r := range gather(ctx, d.roll, rest, func(ctx context.Context, to topology.Machine, known *recollection) error {
		return once.Do(ctx, http.MethodPost, to.Control, recallPath, own, known)
	}) {
		if r.succeeded() && r.answer.knowsBetter(h) {
			return errRestart
		}
	}
	return ctx.Err()
}
