package replica

import (
	"log/slog"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// A peer is a replica whose store never answers.
type peer struct {
	store.Shards
	*Replica
	loop *loop.Loop
}

func newParty(size int) (party [group.MaxNodes + 1]*peer) {
	g := group.Group{Shards: make([]int, size)}
	for _, n := range g.Nodes() {
		p := &peer{loop: loop.New(1)}
		a := &record.Access{Loop: p.loop, Logger: slog.New(slog.DiscardHandler), Shards: p, Group: g, Self: n, Claim: store.Claim{Incarnation: 1}, Meter: new(mail.Meter)}
		p.Replica = new(Replica).Init(Config{Record: a, Log: wal.Open(a, wal.Record{}, func() { p.Stored() }), Owner: p})
		party[n] = p
	}
	return party
}

func (p *peer) Send(mail.Raft)                                   {}
func (p *peer) Forgot()                                          {}
func (p *peer) Changed(Status)                                   {}
func (p *peer) Write(int, store.Claim, store.Batch, func(error)) {}

func (p *peer) turn(f func()) { p.loop.Turn(p.loop.Now()+time.Millisecond, 0, f) }
