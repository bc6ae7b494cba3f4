package keeper

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// A reader is [store.Shards.Read].
type reader func(shard int, q store.Query, done func(store.Page, error))

type multiRead struct {
	shard   int
	queries []store.Query
	done    []func(store.Page, error)
}

// readerFor returns the reader for one round of a slot's counters. Those of a large slot
// share calls, or its launch would wait for the slowest of hundreds.
func (k *Keeper) readerFor(s *slot) reader {
	if k.opt.Multi == nil || !group.Crowded(s.size) {
		return k.opt.Shards.Read
	}
	var calls []*multiRead
	return func(shard int, q store.Query, done func(store.Page, error)) {
		i := slices.IndexFunc(calls, func(m *multiRead) bool { return m.shard == shard && len(m.queries) < store.MaxParts })
		if i < 0 {
			m := &multiRead{shard: shard}
			i, calls = len(calls), append(calls, m)
			k.loop.Defer(func() { k.opt.Multi.MultiRead(shard, m.queries, m.answered) })
		}
		calls[i].queries, calls[i].done = append(calls[i].queries, q), append(calls[i].done, done)
	}
}

func (m *multiRead) answered(results []store.Result) {
	for i, done := range m.done {
		done(results[i].Page, results[i].Err)
	}
}
