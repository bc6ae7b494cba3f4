package progress

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/cluster/topology"
	"github.com/ferrybook/mayfly/internal/shard"
)

const (
	// maxClocks is how many other machines' clocks a shard may read.
	maxClocks = 4
	// lookEvery is the least time between two looks. The calls that come meanwhile share the next.
	lookEvery = 2 * time.Millisecond
	// nextClockAfter is how long a clock has to answer before the next is read too.
	nextClockAfter = 10 * time.Millisecond
	// maxLeap is how far another clock may move against the shard's between two readings.
	maxLeap = 250 * time.Millisecond
	// slowFor is how long a machine counts as slow after a call that was.
	slowFor = 10 * time.Second
)

// chooseClocks returns some of the machines that have noted a count. Those without shards come first, since they
// are the least likely to be in a snapshot with one. Each machine has another order, which spreads the load.
//
// They may all be overloaded at once, and the last is then of the other kind. But only once they have been slow to
// note a count: to a machine that has just been resumed, every one that was not in its snapshot may seem slow.
func (m *Mirror) chooseClocks(replies []reply[report]) (clocks []topology.Machine) {
	t := m.cfg.Topology()
	for _, r := range replies {
		if other, listed := t.Machine(r.host); listed && r.err == nil {
			clocks = append(clocks, other)
		}
	}
	lot := func(other topology.Machine) uint32 {
		return crc32.ChecksumIEEE(fmt.Append(nil, m.cfg.Self, other.Host)) * 0x9e3779b1
	}
	slices.SortFunc(clocks, func(a, b topology.Machine) int {
		return cmp.Or(cmp.Compare(min(a.Shards, 1), min(b.Shards, 1)), cmp.Compare(lot(a), lot(b)))
	})
	if len(clocks) > maxClocks && !slices.ContainsFunc(clocks[:maxClocks], m.isPrompt) {
		return slices.Delete(clocks, maxClocks-1, len(clocks)-1)
	}
	return clocks[:min(len(clocks), maxClocks)]
}

func (m *Mirror) isPrompt(other topology.Machine) bool {
	at, was := m.slowAt.Load(other.Host)
	return !was || time.Since(at.(time.Time)) > slowFor
}

// A lookout finds out that its shard's machine has been resumed from a snapshot of its memory.
//
// The machine's own clocks may hide that, and its lease then seems to hold. Another machine's clock
// does not: it has leapt ahead. So a call is answered only once such a clock has been read after the call
// came, and has kept pace with the shard's since before the last count was noted. Failing that, the
// answer waits until that count has been noted again, which any machine that knows better refuses.
//
// It does not matter what time the other clock shows. One that is set costs a round, and no more.
type lookout struct {
	read func(context.Context, topology.Machine) (earliest, latest time.Time, err error)

	mu     sync.Mutex
	clocks []*otherClock // the first is read first
	noted  time.Time     // when the shard began to tell of the last count that was noted
	leapt  time.Time     // when a clock was last seen to leap
}

// An otherClock is what is known of another machine's clock.
type otherClock struct {
	topology.Machine
	since time.Time // when it was first read
	// It then showed a time within these bounds, as the last reading has it.
	earliest, latest time.Time
}

// follow is told that a count was noted, when its round began, and which clocks to read from now on.
func (l *lookout) follow(began time.Time, machines []topology.Machine) {
	l.mu.Lock()
	defer l.mu.Unlock()
	clocks := make([]*otherClock, len(machines))
	for i, m := range machines {
		clocks[i] = &otherClock{Machine: m}
		if known := slices.IndexFunc(l.clocks, func(c *otherClock) bool { return c.Machine == m }); known >= 0 {
			clocks[i] = l.clocks[known]
		}
	}
	l.clocks, l.noted = clocks, began
}

func (l *lookout) all() []*otherClock {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.clocks)
}

// run clears the calls that wait under a lease, until ctx is done. It calls repeat if no clock soon vouches for them.
// Neither a slow look nor a slow round holds up the next look, or a call would wait for several in turn.
func (l *lookout) run(ctx context.Context, lease *shard.Lease, repeat func() error) {
	var repeating sync.WaitGroup
	defer repeating.Wait()
	doubts := make(chan struct{}, 1)
	defer close(doubts)
	repeating.Go(func() {
		for range doubts {
			repeat() // a refusal is repeated to the count that follows
		}
	})
	for tick := time.Tick(CountEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick: // so that each can stand in for the first
			for _, c := range l.all() {
				go l.vouches(ctx, c)
			}
		case <-lease.Waiting():
			began, pause := time.Now(), lookEvery
			if !l.clearsSoon(ctx, lease) {
				pause = mutePatience
				select {
				case doubts <- struct{}{}:
				default:
				}
			}
			clock.Sleep(ctx, pause-time.Since(began))
		}
	}
}

// clearsSoon reports whether a look soon clears the calls that have come. One that is late still clears them.
func (l *lookout) clearsSoon(ctx context.Context, lease *shard.Lease) bool {
	calls := lease.Calls()
	if lease.IsClear(calls) {
		return true
	}
	cleared := make(chan bool, 1)
	go func() {
		vouched := l.look(ctx)
		if vouched {
			lease.Clear(calls)
		}
		cleared <- vouched
	}()
	select {
	case vouched := <-cleared:
		return vouched
	case <-time.After(mutePatience):
		return false
	}
}

// look reports whether some clock vouches that no time has been hidden. As a rule it reads only one.
func (l *lookout) look(ctx context.Context) bool {
	clocks := l.all()
	vouching := make(chan *otherClock, len(clocks)) // nil for one that does not
	for asked, answered := 0, 0; answered < len(clocks); {
		var next <-chan time.Time
		if asked < len(clocks) {
			c := clocks[asked]
			go func() { vouching <- l.vouches(ctx, c) }()
			asked, next = asked+1, time.After(nextClockAfter)
		}
		select {
		case c := <-vouching:
			if answered++; c != nil {
				l.prefer(c)
				return true
			}
		case <-next:
		}
	}
	return false
}

// prefer has a clock read first until the next count, so that one which is slow or dead delays few calls.
func (l *lookout) prefer(c *otherClock) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.Index(l.clocks, c); i > 0 {
		l.clocks[0], l.clocks[i] = c, l.clocks[0]
	}
}

// vouches reads a clock, and returns it if it shows that no time has been hidden since the last count was noted.
func (l *lookout) vouches(ctx context.Context, c *otherClock) *otherClock {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	asked := time.Now()
	earliest, latest, err := l.read(ctx, c.Machine)
	if err != nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	now, isNew := time.Now(), c.since.IsZero()
	if isNew {
		c.since = now
	}
	earliest, latest = earliest.Add(c.since.Sub(now)), latest.Add(c.since.Sub(asked))
	if leap := max(earliest.Sub(c.latest), c.earliest.Sub(latest)); !isNew && leap > maxLeap {
		slog.Warn("another machine's clock has leapt, or this machine was paused", "machine", c.Host, "by", leap)
		l.leapt = now
	}
	c.earliest, c.latest = earliest, latest
	if !c.since.Before(l.noted) || !l.leapt.Before(l.noted) {
		return nil
	}
	return c
}
