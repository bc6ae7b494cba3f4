package progress

import (
	"context"
	"net/http"
	"slices"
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
	// lookPatience is how long a look waits for a machine, and slowPatience for one that has been slower than that.
	lookPatience = 250 * time.Millisecond
	slowPatience = 20 * time.Millisecond
	// slowFor is how long a machine counts as slow, unless it answers in time.
	slowFor = 10 * time.Second
)

// A lookout finds out that its shard's machine has been resumed from a snapshot of its memory.
//
// The machine's own clocks may hide that, and its lease then seems to hold. Any other machines may have
// gone back with it, and see nothing amiss. So a call is answered only once every other machine has been
// asked, after the call came, whether it has seen the shard come further.
//
// A dead machine must not stop the cluster, so each has only a limited time to say so. One that has
// been silent is asked all the same, since that may be the snapshot's memory of it.
type lookout struct {
	recall   func(context.Context, topology.Machine, Run) (recollection, error)
	patience time.Duration

	told   atomic.Pointer[History] // the latest that any machine may have been told
	given  atomic.Pointer[receipt] // the latest
	behind atomic.Bool             // some machine knows better, and that is for good
	slowAt sync.Map                // when a look last gave up on it, by host
}

// newLookout returns the lookout of a shard, which has nobody to ask until it is given a receipt.
func newLookout(number int, control *httpjson.Client) *lookout {
	l := &lookout{patience: lookPatience}
	l.given.Store(&receipt{})
	l.recall = func(ctx context.Context, of topology.Machine, own Run) (known recollection, err error) {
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
	if !lease.IsClear(calls) && l.look(ctx) {
		lease.Clear(calls)
	}
}

// look asks every other machine. It reports whether one has answered, each has had its time, and none knows better.
func (l *lookout) look(ctx context.Context) bool {
	others := l.given.Load().Others
	arrivals := make(chan reply[recollection], len(others))
	due := map[string]time.Time{} // by host, until it answers or fails
	for _, m := range others {
		due[m.Host] = time.Now().Add(l.patienceWith(m.Host))
		go func() { arrivals <- reply[recollection]{host: m.Host, err: l.ask(ctx, m)} }()
	}
	for answered := false; !l.behind.Load(); {
		if len(due) == 0 {
			return answered
		}
		var overdue <-chan time.Time
		if answered {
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
		case <-overdue:
		}
	}
	return false
}

func (l *lookout) giveUpOn(due map[string]time.Time) {
	for host := range due {
		l.slowAt.Store(host, time.Now())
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

func (l *lookout) patienceWith(host string) time.Duration {
	if at, was := l.slowAt.Load(host); was && time.Since(at.(time.Time)) < slowFor {
		return slowPatience
	}
	return l.patience
}

// ask finds out whether a machine would refuse the shard's counts. An answer that is too late for its look still stops the rest.
func (l *lookout) ask(ctx context.Context, m topology.Machine) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	began, own := time.Now(), l.told.Load().last()
	known, err := l.recall(ctx, m, Run{Boot: own.Boot, Count: own.Count})
	if time.Since(began) < l.patience {
		l.slowAt.Delete(m.Host)
	}
	if err != nil {
		return err
	}
	told := *l.told.Load() // the shard may have counted meanwhile
	isLeftOut := known.History.predates(told) && !slices.Contains(l.given.Load().Witnesses, m.Host)
	if known.knowsBetter(told) && !isLeftOut {
		l.behind.Store(true)
	}
	return nil
}
