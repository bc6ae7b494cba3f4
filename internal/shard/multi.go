package shard

import (
	"context"
	"sync"

	"github.com/ferrybook/mayfly/store"
)

// startMultiRead hands a multi-read to the store, whole if it can take it so. Only what fits the
// answer is charged to the budget, so no more is asked for or kept.
func (s *Server) startMultiRead(queries []store.Query, done func([]store.Result)) {
	for i, q := range queries {
		queries[i].MaxBytes = min(q.Limit(), store.MaxMultiRead+1)
	}
	if s.multi != nil {
		blocking{}.start(func(ctx context.Context) { done(s.multi.MultiRead(ctx, queries)) })
		return
	}
	all, size := newGather(len(queries), done), 0
	all.added = func(r store.Result) {
		if size += r.Page.Size(); size > store.MaxMultiRead {
			size = store.LeaveOut(all.results)
		}
	}
	for i, q := range queries {
		s.store.StartRead(q, func(p store.Page, err error) { all.end(i, store.Result{Page: q.Cut(p), Err: err}) })
	}
}

// A gather collects the outcomes of a multi-call that has been split, on any goroutines.
type gather[R any] struct {
	done  func([]R)
	added func(R) // if not nil, is told of each under mu

	mu      sync.Mutex
	results []R
	pending int
}

func newGather[R any](parts int, done func([]R)) *gather[R] {
	return &gather[R]{done: done, results: make([]R, parts), pending: parts}
}

func (g *gather[R]) end(part int, r R) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.results[part] = r; g.added != nil {
		g.added(r)
	}
	if g.pending--; g.pending == 0 {
		g.done(g.results)
	}
}
