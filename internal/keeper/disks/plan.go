package disks

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/keeper/placement"
	"github.com/ferrybook/mayfly/internal/loop/task"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/store"
)

// The keeper that staffs the catalog begins the moves that package planner asks for. Two that do so
// at once only double the pace: the catalog lets a group have one move at a time.

const (
	// calmFor is how long every shard must have run before any are evened out. Until then machines may still be starting, or restarting in turn.
	calmFor = 15 * time.Second
	// unreadyFor is how long a group is passed over once it has been found unfit for a move.
	unreadyFor = 5 * time.Second
	// shunnedFor is how long a shard is the last choice once a move to it has been cancelled.
	shunnedFor = time.Minute
)

// NoWord is the room of a shard that has not said what it has.
const NoWord = -1

// Waiting says why a record that must move cannot, if this keeper knows of one.
func (s *Steward) Waiting() error {
	for _, e := range s.moving(s.unsettled()) {
		if s.stuck == nil && e.Joining != 0 && s.Keeper.KeepsOut(e.Slot(e.Joining)) {
			return fmt.Errorf("the new record of %s needs a worker, and the launchers are full: add a launcher, or bring one back", e.Name)
		}
	}
	return s.stuck
}

func (s *Steward) plan(ctx context.Context) error {
	s.hurry()
	if !s.mayPlan() {
		s.stuck = nil
		return nil
	}
	s.noteCancellations()
	if s.now() >= s.weighed+s.weighEvery() {
		s.weigh(ctx, false)
	}
	if s.paidUntil >= s.now()+followEvery {
		return nil
	}
	// Most plans are empty. Only the others need fresh weights, and to know the room.
	if !s.wantsMoves(ctx) {
		return nil
	}
	s.weighAfresh(ctx)
	if s.Room != nil {
		if free := s.Room(ctx); free != nil {
			s.free = free
		} else { // a shard that was down may be back, and an `up` that hangs must not keep records from being rebuilt there
			maps.DeleteFunc(s.free, func(_ int, bytes int64) bool { return bytes == NoWord })
		}
	}
	if _, err := s.Catalog.Members(ctx); err != nil || !s.mayPlan() {
		return nil
	}
	var moves []placement.Move
	moves, s.stuck = placement.Plan(s.withGroups(ctx, s.cluster(s.free)))
	return s.begin(ctx, moves)
}

// hurry tells the keeper which groups the moves wait for. The one that plans has the sleepers too.
func (s *Steward) hurry() {
	maps.DeleteFunc(s.unready, func(_ group.ID, until time.Duration) bool { return until <= s.now() })
	awaited := slices.Collect(maps.Keys(s.unready))
	for _, e := range s.moving(s.unsettled()) {
		awaited = append(awaited, e.ID)
	}
	s.Keeper.Hurry(awaited)
}

// An emptyPlan is what a plan with no move was made from, while none was under way or held up.
type emptyPlan struct {
	placement.Cluster // without its groups
	list              *catalog.List
	reweighed         int
	at                time.Duration
}

// plannedEachSecond bounds the groups that are looked at in a second only to see whether the shards are still even.
const plannedEachSecond = 4096

// wantsMoves makes a plan, which takes a look at every group, unless the last has shown that there is no need.
func (s *Steward) wantsMoves(ctx context.Context) bool {
	c, list, last := s.cluster(nil), s.Catalog.Listed(), s.inVain
	if !slices.ContainsFunc(c.Shards, func(s placement.Shard) bool { return (s.Silent || s.Draining) && !s.Gone }) {
		rest := time.Duration(list.Count(catalog.Live)/plannedEachSecond) * time.Second
		if s.stuck = nil; !c.Even || last.list != nil && s.now() < last.at+rest {
			return false
		}
	}
	if list == last.list && s.reweighed == last.reweighed && c.Even == last.Even && slices.Equal(c.Shards, last.Shards) {
		return false
	}
	var moves []placement.Move
	moves, s.stuck = placement.Plan(s.withGroups(ctx, c))
	if s.inVain = (emptyPlan{}); len(moves)+len(s.unready)+len(s.moving(list.Unsettled())) == 0 {
		s.inVain = emptyPlan{c, list, s.reweighed, s.now()}
	}
	return len(moves) > 0
}

// noteCancellations finds the shards that answer this keeper, but may take no writes, or not answer a group's own keeper.
func (s *Steward) noteCancellations() {
	list := s.Catalog.Listed()
	for _, was := range s.expected {
		e := list.Get(was.Number)
		if was.IsCatalog() {
			e = s.Catalog.Own()
		}
		if e.ID == was.ID && e.Stage == catalog.Live && was.Coming.Born > e.Generation() && was.Coming != e.Coming {
			s.shunned[was.Coming.Shard] = s.now() + shunnedFor
		}
	}
	s.expected = slices.DeleteFunc(s.moving(list.Unsettled()), func(e catalog.Entry) bool { return e.Coming.Node == 0 })
}

// mayPlan reports whether it is this keeper's job, and it has lately seen which shards answer.
func (s *Steward) mayPlan() bool {
	return s.plans() && s.sawAll != 0 && s.now()-s.sawAll < s.watchEvery()+3*store.Timeout
}

// live yields the entries whose records can move. It takes many turns over a long list, or the keeper would seem paused.
func (s *Steward) live(ctx context.Context) iter.Seq[catalog.Entry] {
	return func(yield func(catalog.Entry) bool) {
		if !yield(s.Catalog.Own()) {
			return
		}
		seen, shards := 0, s.Catalog.KnownMembers().Shards()
		isLeaving := func(n int) bool { return n < len(shards) && (shards[n].Silent || shards[n].Draining) }
		for e := range s.Catalog.Listed().All() {
			movable := e.Stage == catalog.Live || e.Unborn() && slices.ContainsFunc(e.Shards, isLeaving)
			if movable && e.Crew != group.Catalog.Crew && !yield(e) {
				return
			}
			if seen++; seen%plannedEachSecond == 0 {
				task.Sleep(ctx, time.Millisecond)
			}
		}
	}
}

// cluster returns all that a plan is made from but the groups.
func (s *Steward) cluster(free map[int]int64) placement.Cluster {
	now := s.now()
	c := placement.Cluster{Databases: s.Databases, Even: s.MoveAfter > 0, Allowance: now + followEvery - max(s.paidUntil, now)}
	for n, listed := range s.Catalog.KnownMembers().Shards() {
		var v vigil
		if n < len(s.vigils) {
			v = s.vigils[n]
		}
		row := s.Reach.Shard(n)
		shard := placement.Shard{Shard: listed, Answers: row.Answers() && !listed.Gone, Shunned: now < s.shunned[n]}
		shard.Silent = listed.Silent && v.listed >= secondOpinion && s.MoveAfter > 0
		if bytes, known := free[n]; known {
			shard.Free = &bytes
		}
		c.Even = c.Even && (shard.Silent || shard.Draining || shard.Answers && now-row.Since >= min(calmFor, s.MoveAfter))
		c.Shards = append(c.Shards, shard)
	}
	return c
}

// plannedOfEach is how many idle groups with one crew and placement a plan may choose from, beyond its first plannedEachSecond.
const plannedOfEach = 16

func (s *Steward) withGroups(ctx context.Context, c placement.Cluster) placement.Cluster {
	type likeness struct {
		crew   group.Crew
		shards [group.MaxNodes]int
		moved  bool
	}
	places := map[likeness][]int{}
	for e := range s.live(ctx) {
		g := placement.Group{Entry: e, Weight: s.weights[e.ID].Weight, Unready: s.unready[e.ID] != 0}
		if len(c.Groups) >= plannedEachSecond && g.Recent == 0 && !g.Unready && !e.Moving() {
			like := likeness{crew: e.Crew, moved: e.Planned > 0}
			copy(like.shards[:], e.Shards)
			if at := places[like]; len(at) == plannedOfEach {
				c.Groups[at[0]].Alike++
				c.Groups[at[0]].AlikeBytes += g.Bytes
				continue
			}
			places[like] = append(places[like], len(c.Groups))
		}
		c.Groups = append(c.Groups, g)
	}
	return c
}

// begin begins those of some moves that could be finished now.
func (s *Steward) begin(ctx context.Context, moves []placement.Move) error {
	var groups []group.Group
	for _, m := range moves {
		groups = append(groups, m.Entry.Group)
	}
	inventories, err := records.Inspect(ctx, s.answering(), groups...)
	var begun, unborn []catalog.Move
	for i, inv := range inventories {
		m := moves[i]
		// A stored cluster's catalog may have been restored in place, and be older than the records.
		if m.Entry.Unborn() && !inv.Used() && inv.Count(records.Unreachable) < inv.Group.Quorum() {
			s.Logger.Info("a new route is placed again", "route", m.Entry.Name, "node", m.Node, "from", m.Entry.Shard(m.Node), "to", m.Shard)
			unborn = append(unborn, m.Move)
			continue
		}
		//guard:move-begins-only-with-witnesses !hasWitnesses(inv, m.Node) => false
		if !hasWitnesses(inv, m.Node) || m.Cause == placement.Even && trusted(inv, 0) < inv.Group.Size() {
			s.unready[inv.Group.ID] = s.now() + unreadyFor
			continue
		}
		s.Logger.Info("a record begins to move", "route", m.Entry.Name, "node", m.Node, "from", m.Entry.Shard(m.Node), "to", m.Shard, "cause", m.Cause)
		begun, s.paidUntil = append(begun, m.Move), max(s.paidUntil, s.now())+m.Takes
	}
	err = cmp.Or(err, cmp.Or(task.Each(ctx, copiesAtOnce, unborn, func(ctx context.Context, _ int, m catalog.Move) error { return s.Catalog.PlaceAgain(ctx, m) })...))
	if len(begun) == 0 {
		return err
	}
	defer s.prepareNow.Send()
	return s.Catalog.BeginMove(ctx, begun...)
}

// hasWitnesses reports whether a new record of a node could rejoin from the other nodes' alone.
func hasWitnesses(inv records.Inventory, moving group.Node) bool {
	return trusted(inv, moving) >= inv.Group.Quorum()
}

func trusted(inv records.Inventory, except group.Node) (count int) {
	for _, r := range inv.Records {
		if r.Node != except && r.Condition == records.Intact && r.Trusted() {
			count++
		}
	}
	return count
}

// answering returns the shards, but for those that are known not to answer. A call to one of those fails at once.
func (s *Steward) answering() store.Shards {
	silent := slices.Clone(s.Catalog.KnownMembers().Silent)
	for n, v := range s.vigils {
		if v.silent > 0 {
			silent = append(silent, n)
		}
	}
	return without{s.Shards, silent}
}

type without struct {
	store.Shards
	silent []int
}

func (w without) Read(shard int, q store.Query, done func(store.Page, error)) {
	if slices.Contains(w.silent, shard) {
		done(store.Page{}, errSilent(shard))
		return
	}
	w.Shards.Read(shard, q, done)
}
