package shard

import (
	"context"
	"sync"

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

// startMultiRead is startMultiWrite for reads. Only what fits the answer is charged to the
// budget, so no more is asked for or kept.
func (s *Server) startMultiRead(queries []store.Query, done func([]store.Result)) {
	for i, q := range queries {
		queries[i].MaxBytes = min(q.Limit(), store.MaxMultiRead+1)
	}
	if s.multi != nil {
		blocking{}.start(func(ctx context.Context) { done(s.multi.MultiRead(ctx, queries)) })
		return
	}
	all := newGather(len(queries), done)
	for i, q := range queries {
		s.store.StartRead(q, func(p store.Page, err error) { all.end(i, store.Result{Page: q.Cut(p), Err: err}) })
	}
}

// A gather collects the outcomes of a multi-call that has been split, on any goroutines.
type gather struct {
	done func([]store.Result)

	mu      sync.Mutex
	results []store.Result
	size    int // of their pages
	pending int
}

func newGather(parts int, done func([]store.Result)) *gather {
	return &gather{done: done, results: make([]store.Result, parts), pending: parts}
}

func (g *gather) end(part int, r store.Result) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.results[part] = r
	g.size += r.Page.Size()
	if g.size > store.MaxMultiRead {
		g.size = store.LeaveOut(g.results)
	}
	g.pending--
	if g.pending == 0 {
		g.done(g.results)
	}
}
