package sim

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/keeper/disks"
	"github.com/ferrybook/mayfly/internal/loop/task"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// A stewardship connects the real steward of one keeper to the world.
type stewardship struct {
	*process
	keeper    *keeper.Keeper
	number    int      // among the keepers
	own       *gateway // its group client
	client    *catalog.Client
	setGroups func([]group.Group)
	listed    map[group.ID]group.Group
}

func (w *world) startSteward(i int, k *keeper.Keeper, setGroups func([]group.Group)) *disks.Steward {
	p := w.keepers[i]
	s := &stewardship{process: p, keeper: k, number: i, own: w.startGroupClient(p.name+"'s", p.host), setGroups: setGroups, listed: map[group.ID]group.Group{}}
	s.client = catalog.NewClient(s, catalog.Config{Shards: s, Random: p.loop.Rand().Uint64})
	tasks := task.NewPool(context.Background(), p.loop, p.post)
	w.pools = append(w.pools, tasks)
	return disks.Start(disks.Options{Tasks: tasks, Keeper: s, Reach: k.Reach(), Shards: s, GroupClient: s, Catalog: s.client, Logger: p.log, MoveAfter: moveAfter})
}

func (s *stewardship) UpdateGroups(changed []group.Group, gone []group.ID) {
	for _, id := range gone {
		delete(s.listed, id)
	}
	for _, g := range changed {
		s.listed[g.ID] = g
	}
	groups := slices.SortedFunc(maps.Values(s.listed), func(a, b group.Group) int { return cmp.Compare(a.Number, b.Number) })
	s.w.checkList(s.process, s.client)
	if !s.dead {
		s.w.catalog.staffed[s.number] = slices.Clone(groups)
	}
	s.setGroups(groups)
}

// Staffs has every steward do every job, which real ones do only while their keepers disagree on the buckets.
func (s *stewardship) Staffs(group.Crew) bool { return true }

func (s *stewardship) Place(g group.Group) {
	s.w.checkList(s.process, s.client)
	s.keeper.Place(g)
}

func (s *stewardship) Reaches(g group.Group, shard int) bool { return s.keeper.Reaches(g, shard) }

func (s *stewardship) Hurry(ids []group.ID) { s.keeper.Hurry(ids) }

func (s *stewardship) KeepsOut(slot group.Slot) bool { return s.keeper.KeepsOut(slot) }

func (s *stewardship) Count() int { return len(s.w.shards) }

// Claim first has the world learn of any route that the steward is the first to hear of.
func (s *stewardship) Claim(shard int, b store.Bid, done func(store.Claim, error)) {
	s.w.checkList(s.process, s.client)
	s.process.Claim(shard, b, done)
}

func (s *stewardship) Do(ctx context.Context, _ group.Group, request mail.Request) (state.Outcome, error) {
	return task.Await(ctx, func(done func(state.Outcome, error)) { s.w.askCatalog(s.own, request, done) })
}
