package witness

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/rawio"
	"github.com/ferrybook/mayfly/internal/daemon/circle"
	"github.com/ferrybook/mayfly/internal/rollback"
)

// A bureau gives a machine's [rollback.Relay] the time, the network and what the machine knows.
type bureau struct {
	m *Mirror

	mu sync.Mutex // is taken before the mirror's
	post
	relay   *rollback.Relay
	tending bool // a goroutine is

	dealtFrom *circle.Circle
	sections  [][]rollback.Machine
}

func newBureau(m *Mirror) *bureau {
	b := &bureau{m: m, post: newPost(m.cfg.Link)}
	if m.cfg.wire != nil {
		b.wire = m.cfg.wire()
	}
	b.relay = rollback.NewRelay(b, b, draw)
	// The socket outlives every census, which would otherwise take all machines for silent.
	runtime.AddCleanup(b, wire.Close, b.wire)
	return b
}

func (b *bureau) Meet(standings []rollback.Standing) []rollback.Finding {
	return b.m.meetAll(standings)
}

func (b *bureau) Machines() int { return len(b.m.cfg.Topology().Machines) }

func (b *bureau) Sections(n int) [][]rollback.Machine {
	if c := b.m.circle(); c != b.dealtFrom || n != len(b.sections) {
		b.dealtFrom, b.sections = c, nil
		for _, section := range c.Sections(n) {
			b.sections = append(b.sections, toAsk(section))
		}
	}
	return b.sections
}

func (b *bureau) Call(to rollback.Machine, q rollback.Question) {
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), rollback.Longest)
		defer cancel()
		a, err := call(ctx, b.m.cfg.Control, to.Address, q)
		b.mu.Lock()
		defer b.mu.Unlock()
		if err == nil {
			b.relay.Hear(uptime(), &a, true)
		} else {
			b.relay.Refused(q.Number)
		}
	}()
}

func (b *bureau) obey(q rollback.Question, byCall bool, reply func(rollback.Answer)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.relay.Obey(uptime(), q, byCall, reply); !b.tending {
		b.tending = true
		go func() {
			for rest, busy := b.tend(); busy; rest, busy = b.tend() {
				rawio.Nap(rest, false)
			}
		}()
	}
}

func (b *bureau) tend() (rest time.Duration, busy bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := uptime()
	b.collect(func(a *rollback.Answer) { b.relay.Hear(now, a, false) })
	b.tending = b.relay.Tend(now)
	return b.relay.Rest(uptime()), b.tending
}
