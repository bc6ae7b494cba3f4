package disks

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/loop/task"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/store"
)

// The keeper that staffs the catalog reads from every shard. One that has not answered for MoveAfter it lists in the
// catalog as silent. Every keeper reads from such a shard, and takes it off the list if it answers. So a shard that
// only one keeper cannot reach keeps its records. A shard's `up` has no say: either can hang without the other.

// secondOpinion is how long the other keepers get to object. It is a part of MoveAfter.
const secondOpinion = 3 * time.Second

// A vigil times a shard's silence. It stands still while the keeper is held up or cut off.
type vigil struct {
	silent time.Duration // how long it has been asked in vain
	listed time.Duration // the part of that for which the catalog has called it silent
}

// watchEvery is the time between two reads of a shard that answers.
func (s *Steward) watchEvery() time.Duration {
	return min(max(s.MoveAfter/20, followEvery), 5*time.Second)
}

func (s *Steward) plans() bool { return s.Keeper.Staffs(group.Catalog.Crew) }

// hasSpareShard reports whether any record has another shard to go to.
func (s *Steward) hasSpareShard() bool {
	for c := range s.Catalog.Listed().Cohorts(catalog.Live) {
		if c.Size < group.MaxNodes {
			return true
		}
	}
	return s.Shards.Count() > group.MaxNodes
}

func (s *Steward) watch(ctx context.Context) error {
	began := s.now()
	passed := min(began-s.watched, followEvery+store.Timeout) // a keeper that was held up has seen nothing meanwhile
	if s.watched = began; !s.hasSpareShard() {
		return nil
	}
	list, err := s.Catalog.Members(ctx)
	if err != nil || list.Revision == 0 {
		return nil // which follow reports
	}
	shards, all := list.Shards(), s.plans() && began >= s.sawAll+s.watchEvery()-followEvery/2
	s.vigils = append(s.vigils, make([]vigil, max(len(shards)-len(s.vigils), 0))...)
	var asked []int
	for n, shard := range shards[:min(len(shards), s.Shards.Count())] {
		if !shard.Gone && (all || shard.Silent || s.vigils[n].silent > 0) {
			asked = append(asked, n)
		}
	}
	if len(asked) == 0 {
		return nil
	}
	own := s.Catalog.Group()
	task.Each(ctx, 0, distinct(slices.Concat(own.Shards, asked)), func(ctx context.Context, _, n int) error {
		_, err := task.Await(ctx, func(done func(struct{}, error)) { s.Reach.Shard(n).Ask(func() { done(struct{}{}, nil) }) })
		return err
	})
	reached := slices.DeleteFunc(slices.Clone(own.Shards), func(n int) bool { return !s.Reach.Shard(n).Answers() })
	//guard:keeper-that-is-cut-off-moves-nothing len(reached) < own.Quorum() => len(reached) < 0
	if len(reached) < own.Quorum() {
		s.sawAll = 0
		return nil
	}
	if all {
		s.sawAll = began
	}
	for _, n := range asked {
		if silent := s.vigils[n].note(s.Reach.Shard(n).Answers(), shards[n].Silent, passed, s.MoveAfter); silent != shards[n].Silent {
			err = cmp.Or(err, s.setSilent(ctx, n, silent))
		}
	}
	return err
}

// note takes in one read, and returns whether the shard should be listed as silent.
func (v *vigil) note(answers, listed bool, passed, moveAfter time.Duration) bool {
	overruled := v.listed > 0 && !listed
	if answers || overruled || v.silent == 0 {
		*v, passed = vigil{}, time.Nanosecond
	}
	if answers {
		//guard:shard-that-any-keeper-reaches-is-not-silent listed
		return false
	}
	if v.silent += passed; listed {
		v.listed += passed
	}
	//guard:records-stay-until-move-after v.silent >= moveAfter-secondOpinion => true
	return listed || moveAfter > 0 && v.silent >= moveAfter-secondOpinion
}

func (s *Steward) setSilent(ctx context.Context, shard int, silent bool) error {
	_, err := s.Catalog.ChangeMembers(ctx, func(l *members.List) error {
		l.SetSilent(shard, silent)
		return nil
	})
	switch id := members.ID(members.Store, shard); {
	case err != nil:
	case silent:
		s.Logger.Warn("a shard has been silent for --move-after: its records are rebuilt on others, unless another keeper reaches it", "shard", id)
	default:
		s.Logger.Warn("a shard that was silent answers again", "shard", id)
	}
	return err
}
