package sim

import (
	"context"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/members"
)

// With Options.Healing the catalog lists the machines, so the real stewards also choose moves. In the storm, operators
// begin drains and call them off, and shards are given up after a few seconds. In a last act one dies for good.

const moveAfter = 4 * time.Second

// changeMembers has an operator change the list of machines, trying until the catalog answers.
func (w *world) changeMembers(change func(*members.List)) {
	c := w.newCatalogClient(w.spawn("operator", w.gateways[0].host))
	var specs []members.Spec
	for _, s := range w.shards {
		specs = append(specs, members.Spec{Host: s.host.name, Roles: members.Roles{Shards: 1}})
	}
	w.catalog.creations++
	c.call(func(ctx context.Context) error {
		_, err := c.ChangeMembers(ctx, func(l *members.List) error {
			if l.Revision == 0 {
				*l = members.First(specs, nil)
			}
			change(l)
			return nil
		})
		return err
	}, func(err error) {
		if w.catalog.creations--; err != nil {
			w.changeMembers(change)
		}
	})
}

func (w *world) drainSome() {
	w.changeMembers(func(*members.List) {})
	for range w.IntN(4) {
		shard, on := w.IntN(len(w.shards)), w.chance(0.8)
		w.after(w.upto(w.plan.stormy), func() {
			w.changeMembers(func(l *members.List) {
				if l.Draining = nil; on {
					l.DrainShard(shard, true) // one of seven is never refused
				}
			})
		})
	}
}

// outlive kills a shard for good, and demands that its records are rebuilt with nobody's help.
func (w *world) outlive() {
	groups := w.groups()
	if slices.ContainsFunc(groups, func(r *route) bool { return r.ruined || r.Size() == 1 }) {
		return
	}
	dead := pick(w.dice, pick(w.dice, groups...).members...).shard
	w.say("FAULT", "%s dies for good", dead.host.name)
	dead.down = w.now + forever
	needsIt := func(r *route) bool {
		return slices.ContainsFunc(r.members, func(m *member) bool { return m.answersFor(func(m *member) bool { return m.shard == dead }) })
	}
	if !w.runFor(2*patience, func() bool { return !slices.ContainsFunc(groups, needsIt) }) {
		w.fail(Liveness, "the records of %s are not rebuilt after %v", dead.host.name, 2*patience)
		return
	}
	w.reach(shardReplaced)
	w.killWorkers()
	w.probe()
	w.readBack()
}

const shardReplaced = "a dead shard's records are rebuilt"

// erased is told of each write of an eraser's.
func (w *world) erased(m *member) {
	w.reach("a record that has been moved is erased")
	if w.isNeeded(m) {
		w.fail(Survival, "%s is erased, and is still needed", m)
	}
	m.rereadHead()
}

func (w *world) isNeeded(m *member) bool {
	if m.route.givenUp {
		return !w.route(m.route.Number).live // until then, the catalog's copies may list its group
	}
	return m.route.IsCatalog() || m.current().answersFor(func(needed *member) bool { return needed == m })
}
