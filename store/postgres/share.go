package postgres

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/store"
)

// If every call had a connection to itself, a slow server would carry only a few calls a second,
// however idle it was. So there the calls that are waiting share the next transaction. Those begin at
// even intervals, or the connections would all be taken at once, and come free too late for the rest.
//
// A call joins a transaction only before that is sent, and is answered only after its commit, so
// it still takes effect between its start and its end. If the transaction fails, all its calls do.

const (
	// slowCall is how long each of the latest transactions must have taken, for calls to share one.
	slowCall = 100 * time.Millisecond
	// maxShare bounds the bytes that share one. A load of over a quarter of that goes alone.
	// A read of a range counts as rangeRead, whatever it will find.
	maxShare  = store.MaxBatch / 4
	rangeRead = 32 << 10
)

// A pace knows how long the server takes.
type pace struct {
	slow time.Duration // slowCall, but in tests

	mu          sync.Mutex
	connections int
	took        [8]time.Duration // the latest transactions, the last first
}

func (p *pace) observe(took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	copy(p.took[1:], p.took[:])
	p.took[0] = took
}

// interval returns how often a connection comes free, or 0 if the server is not slow.
func (p *pace) interval() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	least := slices.Min(p.took[:])
	if least < p.slow {
		return 0
	}
	return min(least, store.Timeout) / time.Duration(p.connections)
}

func (p *pace) setConnections(n int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.connections = n
}

// A load is what a transaction does. One with bids has nothing else, since it
// would take its locks in two rounds, and might wait for another in a ring.
type load struct {
	bids    []store.Bid
	writes  []store.Write
	queries []store.Query
}

func (l load) parts() int { return len(l.bids) + len(l.writes) + len(l.queries) }

func (l load) size() (n int) {
	for _, w := range l.writes {
		n += w.Batch.Size()
	}
	for _, q := range l.queries {
		if !q.Last {
			n += min(q.Limit(), rangeRead)
		}
	}
	return n
}

// An outcome has a member for each of a load's.
type outcome struct {
	boots    []int64
	verdicts []string
	pages    []store.Result
}

// carry runs a load, which it asks for once the transaction may begin. The reads go first, and so see only what is committed.
func (s *Store) carry(ctx context.Context, next func() load) (outcome, error) {
	var (
		l     load
		o     outcome
		pages = func() []store.Result { return nil }
	)
	err := s.transact(ctx, func() (statements []statement) {
		if l = next(); len(l.queries) > 0 {
			statements = make([]statement, 1)
			statements[0], pages = s.reading(l.queries)
		}
		if len(l.writes) > 0 {
			statements = append(statements, s.writing(l.writes, &o.verdicts))
		}
		if len(l.bids) > 0 {
			statements = append(statements, s.claiming(l.bids, &o.boots))
		}
		return statements
	})
	if err != nil {
		return outcome{}, err
	}
	o.pages = pages()
	if len(o.boots) != len(l.bids) || len(o.verdicts) != len(l.writes) || len(o.pages) != len(l.queries) {
		return outcome{}, fmt.Errorf("postgres: %d answers to %d calls", len(o.boots)+len(o.verdicts)+len(o.pages), l.parts())
	}
	return o, nil
}

// A line is where calls wait for a transaction.
type line struct {
	mu    sync.Mutex
	open  *shared   // that they may still join
	began time.Time // when the last one did
}

// A shared is a transaction for several calls.
type shared struct {
	load
	bytes int

	ended chan struct{}
	outcome
	err error
}

// share runs a load in the next shared transaction, unless it is to go alone. So does that of a
// caller with no deadline, who may wait for a connection where the others are refused.
func (s *Store) share(ctx context.Context, l load) (_ outcome, ok bool, _ error) {
	interval := s.pace.interval()
	if _, limited := ctx.Deadline(); interval == 0 || !limited || ctx.Err() != nil {
		return outcome{}, false, nil
	}
	in := &s.others
	if len(l.bids) > 0 {
		in = &s.claims
	}
	t, before := s.join(in, l, interval)
	if t == nil {
		return outcome{}, false, nil
	}
	select {
	case <-ctx.Done():
		return outcome{}, true, fmt.Errorf("postgres: %w", ctx.Err())
	case <-t.ended:
	}
	if t.err != nil {
		return outcome{}, true, t.err
	}
	return outcome{
		boots:    slices.Clone(t.boots[len(before.bids):][:len(l.bids)]),
		verdicts: slices.Clone(t.verdicts[len(before.writes):][:len(l.writes)]),
		pages:    slices.Clone(t.pages[len(before.queries):][:len(l.queries)]),
	}, true, nil
}

// join adds a load to the line's next transaction, and returns that and what it had before, or nil if there is no room.
func (s *Store) join(in *line, l load, interval time.Duration) (t *shared, before load) {
	size := l.size()
	in.mu.Lock()
	defer in.mu.Unlock()
	if size > maxShare/4 {
		return nil, load{}
	}
	if in.open == nil {
		next := &shared{ended: make(chan struct{})}
		in.open = next
		time.AfterFunc(time.Until(in.began.Add(interval)), func() { s.send(in, next) })
	}
	t = in.open
	if t.parts()+l.parts() > store.MaxParts || t.bytes+size > maxShare {
		return nil, load{}
	}
	before = t.load
	t.load = load{append(t.bids, l.bids...), append(t.writes, l.writes...), append(t.queries, l.queries...)}
	t.bytes += size
	return t, before
}

func (s *Store) send(in *line, t *shared) {
	seal := func() load {
		in.mu.Lock()
		defer in.mu.Unlock()
		if in.open == t {
			in.open, in.began = nil, time.Now()
		}
		return t.load
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*store.Timeout)
	defer cancel()
	t.outcome, t.err = s.carry(ctx, seal)
	seal() // if it was refused
	close(t.ended)
}
