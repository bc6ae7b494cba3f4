package server

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/store"
)

const (
	// vouchPoll is the time between two questions to a shard that has not served the table.
	vouchPoll = 100 * time.Millisecond
	// vouchPatience is how long a launch waits for such shards, which may have only just started.
	vouchPatience = launchTimeout / 3
)

// A voucher is an Invoker that names the DynamoDB table to which a worker may go directly.
//
// Such a worker passes no shard's gate, and the table that `up` has found may be an old copy. But a
// shard answers only from a table that it has judged, and a table never goes back under its boot. So
// the table is named once most of a group's shards have answered from it, which is what workers that
// go through the shards need too. One would not do: it may have been down since before the copy was made.
//
// Until then workers are launched without it. One that would go directly refuses to run.
type voucher struct {
	Invoker
	table  store.Boot
	served sync.Map // has the numbers of the shards that have
}

// await asks a shard until it has answered from the table or is gone, or ctx is done.
func (v *voucher) await(ctx context.Context, shards store.Shards, shard int) {
	for {
		p, err := store.Await(ctx, func(done func(store.Page, error)) { shards.Read(shard, store.Counter(stamp.Partition), done) })
		if err == nil && p.Boot == v.table {
			v.served.Store(shard, true)
			return
		}
		if errors.Is(err, store.ErrGone) || !clock.Sleep(ctx, vouchPoll) {
			return
		}
	}
}

func (v *voucher) Launch(ctx context.Context, launcher string, p invocation.Payload) error {
	waiting, cancel := context.WithTimeout(ctx, vouchPatience)
	defer cancel()
	for slices.ContainsFunc(p.Orders.Assignments, v.lacksMajority) {
		if !clock.Sleep(waiting, vouchPoll/4) {
			return v.Invoker.Launch(ctx, launcher, p)
		}
	}
	p.Table = v.table
	return v.Invoker.Launch(ctx, launcher, p)
}

func (v *voucher) lacksMajority(a invocation.Assignment) bool {
	served := 0
	for _, shard := range a.Group.Shards {
		if _, ok := v.served.Load(shard); ok {
			served++
		}
	}
	//guard:function-is-sent-only-to-table-that-most-of-its-groups-shards-serve a.Group.Quorum() => 1
	return served < a.Group.Quorum()
}
