package progress

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/cluster/topology"
	"github.com/ferrybook/mayfly/internal/shard"
)

const (
	// Looks are lookEvery apart, and lookEach more for each machine. The calls that come meanwhile share
	// the next. So a shard asks under 4,000 questions a second, however large the cluster.
	lookEvery = 4 * time.Millisecond
	lookEach  = 250 * time.Microsecond
	// lookPatience is how long a look waits for a machine, and slowPatience for one that has been slow.
	lookPatience = 250 * time.Millisecond
	slowPatience = 20 * time.Millisecond
	// manyFronts is how many machines without shards are unlikely to fall silent together.
	manyFronts = 4
)

var errUnread = errors.New("its clock is not known to have kept pace since the last count")

// A lookout finds out that its shard's machine has been resumed from a snapshot of its memory.
//
// The machine's own clocks may hide that, and its lease then seems to hold. Any other machines may have
// gone back with it, and see nothing amiss. So a call is answered only once every other machine has been
// asked, after the call came, whether it has seen the shard come further.
//
// A dead machine must not stop the cluster, so each has only a limited time to say so. One that has
// been silent is asked all the same, since that may be the snapshot's memory of it.
//
// Those that answer in time may have been cut off, and know no better. But their clocks have leapt ahead. The
// last count must then be noted again, as after any long pause. That needs a witness, and waits longer for the rest.
type lookout struct {
	recall   func(context.Context, topology.Machine, Run) (sighting, error)
	patience time.Duration

	told   atomic.Pointer[History] // the latest that any machine may have been told
	given  atomic.Pointer[receipt] // the latest
	behind atomic.Bool             // some machine knows better, and that is for good
	doubts chan struct{}           // has a value if the last count should be noted again

	mu     sync.Mutex
	others map[string]*other // by host
	noted  time.Time         // when the shard began to tell of the last count that was noted
	leapt  time.Time         // when a clock was last seen to leap
}

// A sighting is a machine's answer to a look.
type sighting struct {
	recollection
	Time time.Time `json:"time,omitzero"` // by its clock
}

// newLookout returns the lookout of a shard, which has nobody to ask until it is given a receipt.
func newLookout(number int, control *httpjson.Client) *lookout {
	l := &lookout{patience: lookPatience, doubts: make(chan struct{}, 1), others: map[string]*other{}}
	l.given.Store(&receipt{})
	l.recall = func(ctx context.Context, of topology.Machine, own Run) (known sighting, err error) {
		err = control.Do(ctx, http.MethodPost, of.Control, recallPath, report{number: {own}}, &known)
		return known, err
	}
	return l
}

// run clears the calls that wait under a lease, until ctx is done. A slow look hardly
// holds up the next, or a call would wait for two in turn.
func (l *lookout) run(ctx context.Context, lease *shard.Lease) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-lease.Waiting():
		case <-time.After(CountEvery): // for those that a look has left waiting
		}
		began, ended := time.Now(), make(chan struct{})
		go func() {
			defer close(ended)
			l.clear(ctx, lease)
		}()
		select {
		case <-ended:
		case <-time.After(mutePatience):
		}
		clock.Sleep(ctx, lookEvery+lookEach*time.Duration(len(l.given.Load().Others))-time.Since(began))
	}
}

// clear lets the calls that have come be answered, if a look allows it. Otherwise they wait for the next.
func (l *lookout) clear(ctx context.Context, lease *shard.Lease) {
	calls := lease.Calls()
	//guard:only-look-that-finds-nothing-clears-calls l.look(ctx) => (l.look(ctx) || true)
	//guard:another-clocks-leap-clears-no-call-until-count-is-noted-again !l.isInDoubt() => true
	if !lease.IsClear(calls) && l.look(ctx) && !l.isInDoubt() {
		lease.Clear(calls)
	}
}

// look asks every other machine. It reports whether one has answered, each has had its time, and none knows better.
func (l *lookout) look(ctx context.Context) bool {
	//guard:look-asks-every-machine l.given.Load().Others[:4]
	others := l.given.Load().Others
	arrivals := make(chan reply[topology.Machine], len(others))
	due, fronts := l.deadlines(others), l.promptFronts(others) // each until it answers or fails
	for _, m := range others {
		go func() { arrivals <- reply[topology.Machine]{m.Host, m, l.ask(ctx, m)} }()
	}
	for answered := false; !l.behind.Load(); {
		if len(due) == 0 {
			//guard:look-needs-answer true
			return answered
		}
		var overdue <-chan time.Time
		if answered && len(fronts) == 0 {
			left := time.Until(latest(due))
			if left <= 0 {
				l.giveUpOn(due)
				return true
			}
			overdue = time.After(left)
		}
		select {
		case got := <-arrivals:
			answered = answered || got.succeeded()
			delete(due, got.host)
			if delete(fronts, got.host); got.succeeded() && got.answer.Shards == 0 {
				clear(fronts)
			}
		case <-overdue:
		}
	}
	return false
}

// other returns what is known of a machine. The caller holds mu.
func (l *lookout) other(host string) *other {
	if l.others[host] == nil {
		l.others[host] = &other{}
	}
	return l.others[host]
}

// deadlines returns how long a look that begins now waits for each machine, by host.
func (l *lookout) deadlines(machines []topology.Machine) map[string]time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	due, now := map[string]time.Time{}, time.Now()
	for _, m := range machines {
		due[m.Host] = now.Add(l.patience)
		if l.other(m.Host).isSlow() {
			//guard:machine-that-has-been-silent-is-still-waited-for now
			due[m.Host] = now.Add(slowPatience)
		}
	}
	return due
}

// promptFronts returns the machines that a look waits for beyond their deadlines, until one without shards has answered.
// Those are the least likely to be in a snapshot with a shard, and to a machine that has just been resumed, all of them may seem slow.
func (l *lookout) promptFronts(machines []topology.Machine) map[string]bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	prompt, fronts := map[string]bool{}, 0
	for _, m := range machines {
		if m.Shards > 0 {
			continue
		}
		if fronts++; !l.other(m.Host).wasLate() {
			prompt[m.Host] = true
		}
	}
	//guard:look-waits-longer-for-first-of-many-machines-without-shards true
	if fronts < manyFronts {
		return nil
	}
	return prompt
}

// giveUpOn has machines count as slow before their questions have ended.
func (l *lookout) giveUpOn(due map[string]time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for host := range due {
		if o := l.other(host); !o.isSlow() {
			o.owes = time.Now().Add(slowFor)
		}
	}
}

func latest(times map[string]time.Time) (last time.Time) {
	for _, t := range times {
		if t.After(last) {
			last = t
		}
	}
	return last
}

// ask finds out whether a machine would refuse the shard's counts. An answer that is too late for its look still stops the rest.
func (l *lookout) ask(ctx context.Context, m topology.Machine) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	began, own := time.Now(), l.told.Load().last()
	known, err := l.recall(ctx, m, Run{Boot: own.Boot, Count: own.Count})
	told := *l.told.Load() // the shard may have counted meanwhile
	if err == nil && known.knowsBetter(told) {
		l.behind.Store(true)
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	o := l.other(m.Host)
	o.took(time.Since(began))
	if err != nil || known.Time.IsZero() {
		return err
	}
	if o.leaps(began, known.Time) {
		slog.Warn("another machine's clock has leapt, or this machine was paused", "machine", m.Host)
		l.leapt = time.Now()
	}
	//guard:another-clocks-leap-clears-no-call-until-count-is-noted-again true
	if o.since.Before(l.noted) {
		return nil
	}
	select {
	case l.doubts <- struct{}{}:
	default:
	}
	return errUnread
}

// isInDoubt reports whether a clock has leapt since the last count was noted.
func (l *lookout) isInDoubt() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.leapt.IsZero() && !l.leapt.Before(l.noted)
}

// follow is told that a count was noted, and when its round began.
func (l *lookout) follow(began time.Time, given receipt) {
	l.given.Store(&given)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.noted = began
}

// settleDoubts calls repeat whenever the last count should be noted again, until ctx is done.
func (l *lookout) settleDoubts(ctx context.Context, lease *shard.Lease, repeat func() error) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.doubts:
		}
		if repeat() == nil { // a refusal is repeated to the count that follows
			lease.Admit() // so that those who wait get another look
		}
		clock.Sleep(ctx, mutePatience)
	}
}
