// Package balancer spreads calls over servers that can each answer any of them, and
// steers round those that are slow or have vanished.
//
// It goes by pings, which a server answers by itself, and never by how long calls take.
// So nothing that lies behind the servers can make one look slow, and no call is
// risked on finding out whether one has recovered.
package balancer

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
)

// idle is how long after the last pick the pings go on. It outlasts any call.
const idle = 15 * time.Second

// ErrVanished is why the calls to a server were abandoned.
var ErrVanished = errors.New("it has stopped answering, and another has not")

// A Ping asks a server for nothing, and returns nil if it answers before ctx is done.
type Ping func(ctx context.Context, server int) error

// A Balancer knows servers by their numbers, from 0. It is safe for concurrent use.
type Balancer struct {
	ping     Ping
	start    time.Time
	open     context.Context
	close    context.CancelFunc
	pickedAt atomic.Int64 // since start
	inUse    atomic.Pointer[[]int]
	forsaken atomic.Pointer[[]int]
	watching atomic.Int64 // how many servers are being pinged

	mu      sync.Mutex
	judge   judge
	servers []server
}

type server struct {
	watched bool
	present context.Context
	abandon context.CancelCauseFunc
	since   time.Duration // of present
}

// New returns a balancer of n servers. It pings them only while it is in use, and only if n > 1.
func New(n int, ping Ping) *Balancer {
	b := &Balancer{ping: ping, start: time.Now(), judge: judge{servers: make([]record, n)}, servers: make([]server, n)}
	b.open, b.close = context.WithCancel(context.Background())
	for i := range b.servers {
		b.servers[i].renew(0)
	}
	b.review(0)
	return b
}

func (s *server) renew(now time.Duration) {
	s.present, s.abandon = context.WithCancelCause(context.Background())
	s.since = now
}

// Close ends the pings for good.
func (b *Balancer) Close() { b.close() }

func (b *Balancer) now() time.Duration { return time.Since(b.start) }

func (b *Balancer) sincePick() time.Duration { return b.now() - time.Duration(b.pickedAt.Load()) }

// Pick returns the less busy of two servers, drawn from those that are not avoided.
// The draw keeps callers from herding.
func (b *Balancer) Pick(busy func(server int) int64) int {
	b.use(b.now())
	inUse := *b.inUse.Load()
	n := len(inUse)
	if n == 1 {
		return inUse[0]
	}
	i := rand.IntN(n)
	first, second := inUse[i], inUse[(i+1+rand.IntN(n-1))%n]
	if busy(second) < busy(first) {
		return second
	}
	return first
}

// Keeps reports whether a stream should stay on a server. Asking keeps the pings going, at their slowest.
func (b *Balancer) Keeps(server int) bool {
	if b.sincePick() > 2*health.Tick {
		b.use(b.now() - health.Tick)
	}
	return !slices.Contains(*b.forsaken.Load(), server)
}

func (b *Balancer) use(at time.Duration) {
	b.pickedAt.Store(int64(at))
	if n := len(b.servers); n > 1 && b.watching.Load() < int64(n) {
		b.watchAll()
	}
}

func (b *Balancer) review(now time.Duration) {
	inUse := b.judge.review(now)
	b.inUse.Store(&inUse)
	b.forsaken.Store(new(b.judge.forsaken(now, inUse)))
}

// Avoids reports whether a server is being passed over.
func (b *Balancer) Avoids(server int) bool { return !slices.Contains(*b.inUse.Load(), server) }

// Present returns a context that ends when the server is next found to have vanished.
// Whatever is waiting for it then had better go elsewhere.
func (b *Balancer) Present(server int) context.Context {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.servers[server].present
}

func (b *Balancer) watchAll() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range b.servers {
		if !b.servers[i].watched {
			b.servers[i].watched = true
			b.watching.Add(1)
			go b.watch(i)
		}
	}
}

// watch pings a server ten times a second, or once a second while there are no new calls.
// The pauses are uneven, so that they cannot fall into step with a stutter.
func (b *Balancer) watch(server int) {
	for last := b.now() - health.Tick; !b.retire(server); { // so that the first ping is due
		select {
		case <-time.After(health.Retry/2 + rand.N(health.Retry)):
		case <-b.open.Done():
			return
		}
		since := b.now() - last
		if since >= min(b.sincePick(), health.Tick) {
			last = b.now()
			b.measure(server)
		}
	}
}

// retire stops watching a server if the balancer is idle, and reports whether it did.
func (b *Balancer) retire(server int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.sincePick() < idle {
		return false
	}
	b.servers[server].watched = false
	b.watching.Add(-1)
	return true
}

func (b *Balancer) measure(server int) {
	asked := b.now()
	b.mu.Lock()
	b.judge.servers[server].Ask(asked)
	b.mu.Unlock()

	ctx, cancel := context.WithTimeout(b.open, health.Stall)
	defer cancel()
	err := b.ping(ctx, server)
	now := b.now()

	b.mu.Lock()
	defer b.mu.Unlock()
	if err == nil {
		b.judge.answered(server, now-asked)
	}
	b.review(now)
	// A server that refuses pings may be stopping, and finish its calls. Or its machine has restarted, and will say nothing of those.
	if s := &b.servers[server]; min(b.judge.servers[server].Owed(now), now-s.since) >= health.Stall && b.Avoids(server) {
		s.abandon(ErrVanished)
		s.renew(now)
	}
}
