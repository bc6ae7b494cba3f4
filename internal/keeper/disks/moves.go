package disks

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/loop/task"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/store"
)

// A move that has begun is carried out by the keeper of its group, in the steps of catalog/move.go.

const (
	copiesAtOnce = 16
	// giveUpAfter is how long a new record may fail to be prepared. The planner may then choose another shard.
	giveUpAfter = 20 * time.Second
	// preparedFor is how long a copy counts as fresh, while its move waits for the switch.
	preparedFor = 5 * time.Second
)

// An arrival is what a keeper remembers of a record that is coming. Without it, the keeper would only do more work.
type arrival struct {
	copying     bool
	prepared    time.Duration // when it last was, or 0
	failing     time.Duration // since when, or 0
	boot        store.Boot    // of its shard then
	spoilt      bool
	unwitnessed bool // its group has been found without the records for a switch
	needed      bool // its old shard has been seen silent or draining
}

type arrivalKey struct {
	id   group.ID
	born group.Generation
}

func (s *Steward) arrival(e catalog.Entry) *arrival {
	return s.arrivals[arrivalKey{e.ID, e.Coming.Born}]
}

// coming returns those of some entries for which this keeper has a record to prepare.
func (s *Steward) coming(entries []catalog.Entry) []catalog.Entry {
	entries = slices.DeleteFunc(s.moving(entries), func(e catalog.Entry) bool { return e.Coming.Node == 0 || !s.Keeper.Staffs(e.Crew) })
	arrivals := map[arrivalKey]*arrival{}
	for _, e := range entries {
		arrivals[arrivalKey{e.ID, e.Coming.Born}] = cmp.Or(s.arrival(e), new(arrival))
	}
	s.arrivals = arrivals
	return entries
}

// moving returns the entries with a move, the catalog's too, in the order in which they were last changed. The planner begins the most urgent first.
func (s *Steward) moving(entries []catalog.Entry) (moving []catalog.Entry) {
	if own := s.Catalog.Own(); own.Moving() {
		moving = append(moving, own)
	}
	for i := range entries {
		if entries[i].Moving() {
			moving = append(moving, entries[i])
		}
	}
	slices.SortFunc(moving, func(a, b catalog.Entry) int { return cmp.Compare(a.Revision, b.Revision) })
	return moving
}

// prepare starts the copies that there is room for, and does not wait for them.
func (s *Steward) prepare(ctx context.Context) error {
	isDue := func(e catalog.Entry) bool {
		a := s.arrival(e)
		return s.copying < copiesAtOnce && !a.copying && !a.spoilt && !a.isFresh(s.now())
	}
	targets := targetsOf(slices.DeleteFunc(s.coming(s.unsettled()), func(e catalog.Entry) bool { return !isDue(e) }))
	if len(targets) == 0 {
		return nil
	}
	// As in erase, the boots come before the catalog's word.
	boots := seeShards(ctx, s.Shards, targets).boots
	//guard:record-is-prepared-only-while-it-is-still-coming s.Catalog.Confirmed(ctx) => s.Catalog.Listed(), ctx.Err()
	list, err := s.Catalog.Confirmed(ctx)
	if err != nil {
		return nil // which follow reports
	}
	for _, e := range s.coming(list.Unsettled()) {
		switch a := s.arrival(e); {
		case !isDue(e) || !slices.Contains(targets, e.Coming.Shard):
		case boots[e.Coming.Shard] == 0:
			a.failing = cmp.Or(a.failing, s.now())
		default:
			a.copying = true
			s.copying++
			s.Tasks.Go(func(ctx context.Context) { s.copy(ctx, e, a, boots[e.Coming.Shard]) })
		}
	}
	return nil
}

func targetsOf(coming []catalog.Entry) (shards []int) {
	for _, e := range coming {
		shards = append(shards, e.Coming.Shard)
	}
	return distinct(shards)
}

func (a *arrival) isFresh(now time.Duration) bool {
	return a.prepared != 0 && now-a.prepared < preparedFor
}

func (s *Steward) copy(ctx context.Context, e catalog.Entry, a *arrival, boot store.Boot) {
	bytes, err := s.copier.Prepare(ctx, s.answering(), e.Group, e.Coming, boot)
	s.copying--
	s.Totals.CopiedBytes += uint64(bytes)
	if a.copying, a.spoilt = false, errors.Is(err, records.ErrSpoilt); err != nil {
		s.Logger.Info("cannot prepare a new record", "route", e.Name, "shard", e.Coming.Shard, "err", err)
		a.failing = cmp.Or(a.failing, s.now())
		return
	}
	a.prepared, a.failing, a.boot = s.now(), 0, boot
	s.switchNow.Send()
	s.prepareNow.Send()
}

// switchMoves switches to the records that are ready, and cancels the moves that are stuck, or no longer needed.
func (s *Steward) switchMoves(ctx context.Context) error {
	if len(s.coming(s.unsettled())) == 0 {
		return nil
	}
	list, err := s.Catalog.Members(ctx)
	if err != nil {
		return nil // which follow reports
	}
	shards := list.Shards()
	isSilent := func(n int) bool { return slices.Contains(list.Silent, n) }
	isLeaving := func(n int) bool { return isSilent(n) || n < len(shards) && shards[n].Draining }
	var cancelled, ready []catalog.Entry
	for _, e := range s.coming(s.unsettled()) {
		a, needed := s.arrival(e), isLeaving(e.Shard(e.Coming.Node))
		switch {
		//guard:move-is-cancelled-if-its-shard-returns false
		case a.needed && !needed:
			cancelled = append(cancelled, e)
		//guard:move-gives-way-to-a-rebuild false
		case !isSilent(e.Shard(e.Coming.Node)) && slices.ContainsFunc(e.Shards, isSilent) && a.unwitnessed:
			cancelled = append(cancelled, e) // it would keep the silent record from being rebuilt, and needs that first
		case a.spoilt, isLeaving(e.Coming.Shard), a.failing != 0 && !a.copying && s.now()-a.failing > giveUpAfter:
			cancelled = append(cancelled, e)
		case s.Keeper.Reaches(e.Group, e.Coming.Shard) && a.isFresh(s.now()):
			ready = append(ready, e)
		}
		a.needed = a.needed || needed
	}
	if err := s.Catalog.CancelMove(ctx, cancelled...); err != nil {
		return err
	}
	s.Totals.MovesCancelled += uint64(len(cancelled))
	boots := seeShards(ctx, s.answering(), targetsOf(ready)).boots
	ready = slices.DeleteFunc(ready, func(e catalog.Entry) bool { // such a record would rejoin only with every other
		a := s.arrival(e)
		return a == nil || a.boot != boots[e.Coming.Shard]
	})
	inventories, err := records.Inspect(ctx, s.answering(), catalog.Groups(ready, catalog.Live)...)
	var switching []catalog.Entry
	for i, inv := range inventories {
		//guard:move-is-switched-only-with-witnesses true
		if hasWitnesses(inv, ready[i].Coming.Node) {
			switching = append(switching, ready[i])
		} else if a := s.arrival(ready[i]); a != nil {
			a.unwitnessed = true
		}
	}
	if len(switching) == 0 {
		return err
	}
	defer s.Poke()
	return s.Catalog.SwitchMove(ctx, switching...)
}

// finishMoves ends the moves whose new records have rejoined.
func (s *Steward) finishMoves(ctx context.Context) error {
	joining := slices.DeleteFunc(s.moving(s.unsettled()), func(e catalog.Entry) bool { return e.Joining == 0 })
	joining = entriesOf(joining, s.due(&s.finishing, standInAfter, catalog.Groups(joining, catalog.Live)))
	var joined []catalog.Entry
	shards := s.answering()
	task.Each(ctx, weighsAtOnce, joining, func(ctx context.Context, _ int, e catalog.Entry) error {
		ok, err := records.HasJoined(ctx, shards, e.Group, e.Joining)
		//guard:move-ends-only-when-its-record-has-rejoined ok => ok || err == nil
		if ok {
			joined = append(joined, e)
		}
		return err
	})
	if err := s.Catalog.FinishMove(ctx, joined...); err != nil {
		return err
	}
	s.Totals.Moves += uint64(len(joined))
	return nil
}

// sweep erases the records that moves have left behind. One whose shard is silent waits for that to return.
// The catalog's own are in none of these entries.
func (s *Steward) sweep(ctx context.Context) error {
	due := s.due(&s.sweeping, standInAfter, s.waiting(func(e catalog.Entry) bool { return len(e.Erasable()) > 0 }))
	var littered []int
	for _, e := range s.Catalog.Listed().Of(due) {
		for _, l := range e.Erasable() {
			littered = append(littered, l.Shard)
		}
	}
	seen, listed := seeShards(ctx, s.answering(), distinct(littered)), s.Catalog.KnownMembers().Shards()
	isGone := func(n int) bool { return n < len(listed) && listed[n].Gone }
	canGo := func(l catalog.Leftover) bool { return seen.boots[l.Shard] != 0 || isGone(l.Shard) }
	canSweep := func(e catalog.Entry) bool { return slices.ContainsFunc(e.Erasable(), canGo) }
	if !slices.ContainsFunc(s.Catalog.Listed().Of(due), canSweep) {
		return nil
	}
	snapshot, err := s.Catalog.Snapshot(ctx)
	if err != nil {
		return nil // which follow reports
	}
	entries := slices.DeleteFunc(snapshot.List.Of(due), func(e catalog.Entry) bool { return !canSweep(e) })
	if entries, err = s.withoutShaky(ctx, entries); err != nil {
		return err
	}
	// A catalog that is founded from the copies must not go back to a placement whose records have been erased.
	failed := catalog.SaveOn(ctx, s.answering(), snapshot, shardsOf(catalog.Groups(entries, catalog.Live)))
	errs := task.Each(ctx, copiesAtOnce, entries, func(ctx context.Context, i int, e catalog.Entry) (failure error) {
		entries[i].Leftovers = nil
		//guard:old-record-is-erased-only-once-copies-have-its-move e.Stage == catalog.Live => false
		if err := checkCopied(e.Group, failed, e.Quorum()); err != nil && e.Stage == catalog.Live {
			return err
		}
		for _, l := range e.Erasable() {
			var err error
			if seen.boots[l.Shard] != 0 {
				_, err = eraseRecord(ctx, seen, l.Shard, e.PartitionOf(l), false)
			}
			if failure = cmp.Or(failure, err); err == nil && canGo(l) {
				entries[i].Leftovers = append(entries[i].Leftovers, l)
			}
		}
		return failure
	})
	return cmp.Or(s.Catalog.Forget(ctx, entries...), cmp.Or(errs...))
}

// withoutShaky leaves out the live groups that are not seen to be sound. What their moves have left may be all that there is of them.
func (s *Steward) withoutShaky(ctx context.Context, entries []catalog.Entry) ([]catalog.Entry, error) {
	inventories, err := records.Inspect(ctx, s.answering(), catalog.Groups(entries, catalog.Live)...)
	sound := map[group.ID]bool{}
	for _, inv := range inventories {
		//guard:stopped-route-keeps-what-its-moves-left true
		sound[inv.Group.ID] = inv.Sound()
	}
	return slices.DeleteFunc(entries, func(e catalog.Entry) bool { return e.Stage == catalog.Live && !sound[e.ID] }), err
}
