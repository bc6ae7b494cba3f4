package server

import (
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/keeper/provision"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/mailbox"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

// pausedShards has the world move on before its first read.
type pausedShards struct {
	catalog.Shards
	pause func()
}

func (s pausedShards) Read(shard int, q store.Query, done func(store.Page, error)) {
	s.pause()
	s.Shards.Read(shard, q, done)
}

// Known issue Z73. The real disks come back and the catalog goes back, after a keeper's check and before its save.
// Its next round is in a new term, and finds its own memory on the disks.
func TestAKeeperThatIsPausedBeforeItsSaveSavesNoMemoryOverTheDisks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, ctx := birth{T: t}, t.Context()
		history := func(now int64) (*listing, memstore.Shards, group.Group) {
			l, shards := &listing{values: map[string][]byte{}}, memstore.NewShards(5)
			c := catalog.NewClient(timedListing{l, now}, catalog.Config{ShardHosts: []string{"a", "b", "c", "d", "e"}})
			b.check(c.Create(ctx, "", []string{"route"}, 5))
			b.check(c.Refresh(ctx))
			_, err := Provision(ctx, c, shardDisks{shards: shards}, c.Known(catalog.Pending))
			b.check(err)
			b.check(c.Refresh(ctx))
			b.check(catalog.NewCopies(shards).Save(ctx, c.Entries()))
			return l, shards, c.Known(catalog.Live)[0]
		}
		realList, realShards, want := history(1000)
		list, shards, _ := history(2000)
		outage := sync.OnceFunc(func() {
			list.values = realList.values
			for i := range shards {
				shards[i].Store(realShards[i].Load())
			}
		})

		p := &process{runner: loop.NewRunner(time.Millisecond)}
		p.runner.Post(func() {
			p.keeper = keeper.Start(keeper.Options{
				Name: "a", Loop: p.runner.Loop, Mail: noMail{}, Logger: slog.New(slog.DiscardHandler),
				Listen: func(mailbox.Address) func() { return func() {} },
			})
		})
		go p.runner.Run(ctx)
		j := &catalogJobs{process: p, shards: shards, copies: catalog.NewCopies(pausedShards{shards, outage})}
		j.catalog = catalog.NewClient(timedListing{list, 3000}, catalog.Config{Shards: shards, HaveRecords: provision.HaveRecords})
		for _, term := range []uint64{1, 2} {
			b.check(j.catalog.Refresh(ctx))
			b.check(j.saveCopiesIn(ctx, term))
		}

		copied, _, err := j.copies.LoadAll(ctx, 0)
		b.check(err)
		if got := catalog.Groups(copied, catalog.Live); len(got) != 1 || got[0].ID != want.ID {
			err = fmt.Errorf("the real route is orphaned: the copies have %v, and not %v", got, want)
		}
		knownissue.Expect(t, "Z73", "the real route is orphaned", err)
	})
}
