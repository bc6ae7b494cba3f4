package sim

import (
	"context"
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/store"
)

// In some runs records move between shards while faults last. Anything may befall a record that has been
// replaced, and workers are started with the orders of any earlier placement. In a run with a catalog the real
// stewards carry the moves out, the catalog's own too. Otherwise the world stands in for both.

const (
	movingSeeds = 3 // one in so many has moves
	spareShards = 2
)

// moveStrikes are those of such a run.
var moveStrikes []strike

func init() {
	moveStrikes = []strike{
		{"record moved to another shard", moveRecord},
		{"record moved, and its worker lives on", func(w *world, t target) bool { return moveRecord(w, t) && succeed(w, t) }},
		{"record moved, and every shard restarted", func(w *world, t target) bool { return moveRecord(w, t) && outage(w, t) }},
		{"workers started in an earlier placement", startInThePast},
		{"replaced record's shard back with an older disk", func(w *world, t target) bool {
			old := t.member.current().former
			return old != nil && w.restore(old.shard, pick(w.dice, old.shard.versions...)) && startInThePast(w, t)
		}},
	}
}

func (p *plan) withRecordMoves(d dice) {
	p.spareShards = spareShards
	for i := range moveStrikes {
		if k := &moveStrikes[i]; i == 0 || d.chance(0.5) {
			p.strikes = append(p.strikes, slices.Repeat([]*strike{k}, 1+len(p.strikes)/5)...)
			p.harms = append(p.harms, k)
		}
	}
}

// moveRecord moves the record of the target's node, or of one whose move is unfinished.
func moveRecord(w *world, t target) bool {
	r, n := t.member.route, t.member.node
	if joining := r.joining(); joining != nil {
		if n = joining.node; !w.chance(0.2) {
			return false
		}
	}
	to := slices.DeleteFunc(w.Perm(len(w.shards)), func(shard int) bool { return slices.Contains(r.Shards, shard) })[0]
	switch {
	case r.Size() == 1 || r.ended || r.succeeded || r.ruined || w.now > w.plan.calm+w.plan.stormy:
		return false
	case w.catalog != nil:
		w.beginMove(r, n, to)
	case w.nemesis != nil || w.chance(0.3):
		w.moveAtOnce(r, n, to)
	default:
		p := w.spawn("mover", w.keepers[0].host)
		p.post(func() { w.carryOut(records.Provisioner{Loop: p.loop, Shards: p}, r, n, to) })
	}
	return true
}

func (w *world) moveAtOnce(r *route, n group.Node, shard int) {
	w.withProvisioner(func(p records.Provisioner) { w.carryOut(p, r, n, shard) })
}

// carryOut stands in for the catalog and a steward.
func (w *world) carryOut(p records.Provisioner, r *route, n group.Node, shard int) {
	r.planned++
	g, coming, began := r.Group, group.Record{Node: n, Shard: shard, Born: r.planned}, w.now
	w.expect(r, coming)
	p.Prepare(g, coming, w.shards[shard].boot, func(_ int64, err error) {
		joining := r.joining()
		cancelled := r.planned != coming.Born || r.ID != g.ID || r.ended || r.ruined || !w.stormy && w.now > began
		if err == nil && !cancelled && (joining == nil || joining.node == n) && !slices.Contains(r.Shards, shard) {
			w.follow(r, g.With(coming).Placement())
			w.relist()
		}
	})
}

// beginMove has an operator ask the catalog for a move.
func (w *world) beginMove(r *route, n group.Node, shard int) {
	c := w.newCatalogClient(w.spawn("operator", w.gateways[0].host))
	w.catalog.creations++
	c.call(func(ctx context.Context) error {
		if err := c.Refresh(ctx); err != nil {
			return err
		}
		e, listed := c.Entry(r.Name)
		if !listed {
			e = c.Own()
		}
		return c.BeginMove(ctx, catalog.Move{Entry: e, Node: n, Shard: shard})
	}, func(error) { w.catalog.creations-- })
}

// followMoves has the world learn of the moves that a client is the first to hear of.
func (w *world) followMoves(c *catalog.Client) {
	for _, e := range append(slices.Clip(c.Entries()), c.Own()) {
		r := w.byID[e.ID]
		if r == nil {
			continue
		}
		w.follow(r, e.Placement())
		for _, l := range e.Leftovers {
			w.recordOf(ownerOf(r, l), l.Record)
		}
		if e.Coming.Node != 0 {
			w.expect(r, e.Coming)
		}
	}
}

// recordOf returns the member for one of a route's records, which it makes if need be.
func (w *world) recordOf(r *route, rec group.Record) *member {
	name := r.With(rec).Partition(rec.Node)
	if w.members[name] == nil {
		w.members[name] = &member{
			route: r, node: rec.Node, born: rec.Born, shard: w.shards[rec.Shard], name: name,
			votes: map[ballot]vote{}, longest: map[uint64]uint64{},
		}
	}
	return w.members[name]
}

// expect notes a record that may be switched to, in place of any earlier one.
func (w *world) expect(r *route, rec group.Record) {
	if m := w.recordOf(r, rec); rec.Born >= r.planned && rec.Born > r.Generation() {
		r.planned, r.coming = rec.Born, m
	}
}

// follow takes a route to a placement, if that is a later one.
func (w *world) follow(r *route, p *group.Placement) {
	if p.Generation() <= r.Generation() {
		return
	}
	for _, rec := range p[:r.Size()] {
		if m, old := w.recordOf(r, rec), r.member(rec.Node); m != old {
			w.say("CATALOG", "%s is replaced by %s on %s", old, m, m.shard.host.name)
			m.former, m.joining, m.longest, m.owes = old, true, old.longest, old.owes
			r.members[rec.Node-1] = m
		}
	}
	r.past = append(r.past, r.Group)
	r.Group, r.coming = r.In(p), nil
}

// joining returns the new record that has yet to be trusted, if there is one.
func (r *route) joining() *member {
	if i := slices.IndexFunc(r.members, func(m *member) bool { return m.joining }); i >= 0 {
		return r.members[i]
	}
	return nil
}

// current returns the present record of m's node.
func (m *member) current() *member { return m.route.member(m.node) }

// in returns the record that m's node had in a generation.
func (m *member) in(g group.Generation) *member {
	for m.born > g && m.former != nil {
		m = m.former
	}
	return m
}

// answersFor reports whether a test passes for m, or for a record whose promises m has yet to take over.
func (m *member) answersFor(test func(*member) bool) bool {
	return test(m) || m.joining && m.former.answersFor(test)
}

// records returns all that the route has had, and the one that is coming.
func (r *route) records() (all []*member) {
	for _, m := range append(slices.Clip(r.members), r.coming) {
		for ; m != nil; m = m.former {
			all = append(all, m)
		}
	}
	return all
}

// losses returns how many of a route's nodes have lost something, counting one more record as lost. A replaced record does not
// count once the new one has rejoined, unless it is the catalog's: each of that one's placements must keep to the bound.
func (r *route) losses(with *member) (most int) {
	lost := func(m *member) bool { return m.lost || m == with }
	for _, m := range r.members {
		if m.answersFor(lost) || r.coming != nil && r.coming.node == m.node && lost(r.coming) {
			most++
		}
	}
	if !r.IsCatalog() {
		return most
	}
	for _, g := range r.past {
		most = max(most, r.count(g.Generation(), lost))
	}
	return most
}

// count returns how many of the records of a generation's placement pass a test.
func (r *route) count(g group.Generation, test func(*member) bool) (count int) {
	for _, m := range r.members {
		if test(m.in(g)) {
			count++
		}
	}
	return count
}

// checkPastPlacements demands that no placement can elect once a younger record has been trusted.
func (w *world) checkPastPlacements(r *route) {
	var youngest group.Generation
	for _, m := range r.members {
		if !m.joining {
			youngest = max(youngest, m.born)
		}
	}
	for _, past := range r.past {
		g := past.Generation()
		unaware := func(m *member) bool {
			return m.trusted() && m.head.Generation() <= g && m.partition().fence.Incarnation != store.LastIncarnation
		}
		if g < youngest && r.count(g, unaware) >= r.Quorum() {
			w.fail(OnePlacement, "a majority of placement %d of %s is trusted there, and a record of placement %d has rejoined", g, r.Name, youngest)
		}
	}
}

// startInThePast starts workers for some nodes, as a keeper would that has missed some moves.
func startInThePast(w *world, t target) bool {
	r := t.member.route
	if len(r.past) == 0 || len(w.workers) >= maxWorkers {
		return false
	}
	g, share := pick(w.dice, r.past...), pick(w.dice, 0, 0.5, 1)
	g.Crew, g.Moves = r.Crew, r.Moves
	for _, n := range g.Nodes() {
		if g.Record(n) != r.Record(n) || w.chance(share) {
			w.startIn(g, n, pick(w.dice, w.launchers...))
		}
	}
	return true
}

func (w *world) startIn(g group.Group, n group.Node, launcher *process) *instance {
	a := invocation.Assignment{Group: g, Incarnation: w.members[g.Partition(n)].partition().fence.Incarnation + 1}
	return w.startWorker(launcher, invocation.Orders{
		Invocation: fmt.Sprint("stale", w.started), Slot: g.Slot(n), Assignments: []invocation.Assignment{a},
		Retention: w.plan.retention, Bandwidth: w.plan.bandwidth,
	})
}
