package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/store"
)

// bootsOf is shards that answer reads under their boots. One that has none is down.
type bootsOf struct {
	store.Shards
	boots []store.Boot
}

func (s bootsOf) Read(shard int, _ store.Query, done func(store.Page, error)) {
	if s.boots[shard] == 0 {
		go done(store.Page{}, context.DeadlineExceeded)
		return
	}
	go done(store.Page{Boot: s.boots[shard]}, nil)
}

// lastLaunch is an Invoker that keeps the last payload.
type lastLaunch struct {
	Invoker
	payload *invocation.Payload
}

func (l *lastLaunch) Launch(_ context.Context, _ string, p invocation.Payload) error {
	l.payload = &p
	return nil
}

func TestATableIsNamedOnlyIfMostOfAGroupsShardsServeIt(t *testing.T) {
	t.Parallel()
	const table, other = 7, 8
	for _, c := range []struct {
		boots []store.Boot
		want  store.Boot
	}{
		{[]store.Boot{0, 0, 0, 0, 0, 0}, 0},
		{[]store.Boot{table, table, 0, 0, 0, table}, 0}, // the last is none of the group's
		{[]store.Boot{table, table, other, other, other, 0}, 0},
		{[]store.Boot{0, 0, table, table, table, 0}, table},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			last := new(lastLaunch)
			v := &voucher{Invoker: last, table: table}
			for shard := range c.boots {
				go v.await(ctx, bootsOf{boots: c.boots}, shard)
			}
			orders := invocation.Orders{Assignments: []invocation.Assignment{{Group: group.Catalog}}}
			if err := v.Launch(ctx, "ferry", invocation.Payload{Orders: orders}); err != nil || last.payload.Table != c.want {
				t.Errorf("with shards under the boots %v, the payload names table %d: %v", c.boots, last.payload.Table, err)
			}
		})
	}
}
