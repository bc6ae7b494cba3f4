package shard

import (
	"context"
	"sync/atomic"

	"github.com/ferrybook/mayfly/store"
)

// startMultiWrite hands a multi-write to the store, whole if it can take it so.
func (s *Server) startMultiWrite(writes []store.Write, done func([]store.Result)) {
	if s.multi != nil {
		blocking{}.start(func(ctx context.Context) {
			results := make([]store.Result, len(writes))
			for i, err := range s.multi.MultiWrite(ctx, writes) {
				results[i].Err = err
			}
			done(results)
		})
		return
	}
	all := newGather(len(writes), done)
	for i, w := range writes {
		s.store.StartWrite(w.Claim, w.Batch, func(err error) { all.end(i, store.Result{Err: err}) })
	}
}

// startMultiRead is startMultiWrite for reads.
func (s *Server) startMultiRead(queries []store.Query, done func([]store.Result)) {
	if s.multi != nil {
		blocking{}.start(func(ctx context.Context) { done(s.multi.MultiRead(ctx, queries)) })
		return
	}
	all := newGather(len(queries), done)
	for i, q := range queries {
		s.store.StartRead(q, func(p store.Page, err error) { all.end(i, store.Result{Page: p, Err: err}) })
	}
}

// A gather collects the outcomes of a multi-call that has been split, on any goroutines.
type gather struct {
	results []store.Result
	pending atomic.Int32
	done    func([]store.Result)
}

func newGather(parts int, done func([]store.Result)) *gather {
	g := &gather{results: make([]store.Result, parts), done: done}
	g.pending.Store(int32(parts))
	return g
}

func (g *gather) end(part int, r store.Result) {
	g.results[part] = r
	if g.pending.Add(-1) == 0 {
		g.done(g.results)
	}
}
