package disks

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// A keeper that hears of a move ends the old workers at once. If the catalog then stopped, the gateways
// and the other keepers would go by copies that still name the old crew, and the route would be down for as
// long as the catalog was. So each keeper gives the copies the moves that it acts on, with no further word from the catalog.

// noteMoves is told of each list that the keeper is given.
func (s *Steward) noteMoves(entries []catalog.Entry) {
	for _, e := range entries {
		if e.Moves > 0 || e.Joining != 0 && s.Keeper.Staffs(e.Crew) {
			s.moved = max(s.moved, e.Revision)
		}
	}
	s.spreadNow.Send()
}

// followOwn tells the keeper where the catalog's own records are.
func (s *Steward) followOwn() {
	own := s.Catalog.Own()
	if s.Keeper.Place(own.Group); own.Joining != 0 {
		s.noteMoves([]catalog.Entry{own})
	}
}

// spreadMoves goes on trying until every shard has them, but for those that have long been silent.
func (s *Steward) spreadMoves(ctx context.Context) error {
	moved := s.moved
	if moved == s.spread {
		return nil
	}
	if err := s.copies.Spread(ctx, s.Catalog); err != nil {
		s.Logger.Debug("a shard's copy of the catalog may lack a move", "err", err)
		return nil // a shard that is down is reported elsewhere
	}
	s.spread = moved
	return nil
}

// checkedEachSecond is how many entries of each copy are looked at in a second, while the list stays as it is.
const checkedEachSecond = 4096

// saved is what saveCopies last gave the shards.
type saved struct {
	catalog.Snapshot
	boots   map[int]store.Boot
	checkAt time.Duration // when the copies are next searched for lost values
}

// saveCopies brings the copies up to date, if the keeper staffs the catalog.
func (s *Steward) saveCopies(ctx context.Context) error {
	if !s.Keeper.Staffs(group.Catalog.Crew) {
		return nil
	}
	snapshot, err := s.Catalog.Snapshot(ctx)
	if err != nil {
		return nil // which follow reports
	}
	save, last := s.copies.Save, s.saved
	s.saved = saved{Snapshot: snapshot}
	if skipped := snapshot.List.Count(catalog.Live) / checkedEachSecond; skipped > 0 {
		s.saved.checkAt = s.now() + time.Duration(skipped)*followEvery + followEvery/2
		s.saved.boots = seeShards(ctx, s.Shards, s.allShards()).boots
	}
	if s.now() < last.checkAt {
		save, s.saved.checkAt = s.copies.Update, last.checkAt
		if snapshot.List == last.List && slices.Equal(snapshot.Machines, last.Machines) && maps.Equal(s.saved.boots, last.boots) {
			return nil
		}
	}
	if err := save(ctx, snapshot); err != nil {
		s.saved.List = nil
		s.Logger.Debug("a shard's copy of the catalog is behind", "err", err)
	}
	return nil
}

func (s *Steward) allShards() []int { return allOf(s.Shards) }

func allOf(shards catalog.Shards) (all []int) {
	for n := range shards.Count() {
		all = append(all, n)
	}
	return all
}
