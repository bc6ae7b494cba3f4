package prefill

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// errRetry means that a claim was lost or a call went unanswered.
var errRetry = errors.New("try again")

// A partition is the filler's hold on one node. Its methods block, and run the
// node's own code on a loop in the meantime.
type partition struct {
	ctx    context.Context
	runner *loop.Runner
	past   *Past
	access *record.Access
	end    func(error) // ends the step in progress

	record wal.Record
	log    *wal.Log
	filled bool // the record is known to hold the past
}

func newPartition(ctx context.Context, shards store.Shards, g group.Group, n group.Node, past *Past) *partition {
	p := &partition{ctx: ctx, runner: loop.NewRunner(time.Millisecond), past: past}
	go p.runner.Run(ctx)
	// To its shelf, the node is one of five whose peers all hold the past.
	g.Shards = slices.Repeat([]int{g.Shard(n)}, group.MaxNodes)
	p.access = &record.Access{
		Loop: p.runner.Loop.Child(), Logger: slog.Default(), Group: g, Self: n, Meter: &mail.Meter{},
		Shards: imagined{p.runner.Shards(shards), g.Partition(n), instant{p.runner.Loop, past.disk}},
		Fenced: func(error) {
			p.access.Loop.Close()
			p.end(errRetry)
		},
	}
	return p
}

// imagined answers reads of every partition but one from the past.
type imagined struct {
	store.Shards
	real string
	past instant
}

func (s imagined) Read(shard int, q store.Query, done func(store.Page, error)) {
	if q.Partition == s.real {
		s.Shards.Read(shard, q, done)
		return
	}
	q.Partition = scratch.Partition(1)
	s.past.Read(0, q, done)
}

func (p *partition) follow(steps []func(*partition) error) error {
	for _, step := range steps {
		if err := step(p); err != nil {
			return err
		}
	}
	return nil
}

// await runs start on the loop, and waits for it to call p.end.
func (p *partition) await(start func()) error {
	result := make(chan error, 1)
	p.runner.Post(func() {
		p.end = func(err error) {
			p.end = func(error) {}
			result <- err
		}
		start()
	})
	select {
	case err := <-result:
		return err
	case <-p.ctx.Done():
		return p.ctx.Err()
	}
}

// holding is await for a step that needs the claim.
func (p *partition) holding(start func()) error {
	return p.await(func() {
		if p.access.Loop.Closed() {
			p.end(errRetry)
			return
		}
		start()
	})
}

// claim outbids whoever has the partition.
func (p *partition) claim() error {
	return p.await(func() {
		p.access.Loop.Close()
		a := *p.access
		a.Loop, p.access = p.runner.Loop.Child(), &a
		a.Read(a.Self, store.Query{Last: true, KeysOnly: true}, func(page store.Page) {
			bid := store.Bid{Partition: a.Group.Partition(a.Self), Incarnation: page.Incarnation + 1, Token: a.Loop.Rand().Uint64()}
			a.Shards.Claim(a.Group.Shard(a.Self), bid, func(c store.Claim, err error) {
				if a.Claim = c; err != nil {
					err = errRetry
				}
				p.end(err)
			})
		})
	})
}

// upload writes those of the past's tables that the partition lacks.
func (p *partition) upload() error {
	return p.holding(func() {
		shelf := lsm.NewShelf(lsm.Config{Record: p.access}, state.Root{})
		shelf.Copy(p.past.root, 0, func(err error) { p.end(err) })
	})
}

// inspect reads the record, and refuses one that is in use.
func (p *partition) inspect() error {
	return p.holding(func() {
		wal.Load(p.access, p.access.Self, func(r wal.Record, err error) {
			switch p.record = r; {
			case errors.Is(err, codec.ErrDamaged), errors.Is(err, codec.ErrVersion):
				p.end(fmt.Errorf("the record of node %d: %w", p.access.Self, err))
			case err != nil:
				p.end(errRetry)
			case r.Root == p.past.root: // by a write whose answer was lost
				p.filled = true
				p.end(errRetry)
			case used(r):
				p.end(ErrUsed)
			case r.Lost(): // it may have been used, which will show once it is rebuilt
				p.end(errRetry)
			default:
				p.end(nil)
			}
		})
	})
}

// suspect stores the record as one that has to rejoin. The write lands only if
// the claim still stands, so what inspect read is still the record.
func (p *partition) suspect(term uint64) error {
	return p.holding(func() {
		p.log = wal.Open(p.access, p.record, func() {
			if stored, head := p.log.Stored(); stored == p.log.Version() {
				p.filled = head.Root == p.past.root
				p.end(nil)
			}
		})
		p.log.Join(wal.Provisioned, term) // forgetting the vote is harmless: it rejoins at a higher term
	})
}

// install replaces the log with the past.
func (p *partition) install(term uint64) error {
	return p.holding(func() {
		p.log.Join(wal.Provisioned, term)
		p.log.Reset(p.past.root, []wal.Entry{{Term: term}})
	})
}
