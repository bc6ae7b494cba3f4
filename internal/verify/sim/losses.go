package sim

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/store"
)

// The strikes in this file destroy data. They use all that the contract allows:
// at any time a minority of each group may have lost something and not yet
// caught up, and as soon as one has caught up another may be hit.

func (m *member) mayLose() bool { return m.route.losses(m) < m.route.Quorum() }

func (r *route) hasLost() bool { return r.losses(nil) > 0 }

// rollBack mostly loses the last few writes, which hold the promises that others
// still rely on.
func rollBack(w *world, t target) bool {
	versions := t.member.shard.versions
	if len(versions) < 2 {
		return false
	}
	return w.restore(t.member.shard, versions[len(versions)-1-int(w.spread(1, float64(len(versions))))])
}

func wipe(w *world, t target) bool { return w.restore(t.member.shard, nil) }

// restore restarts a shard from a backup, if every group can bear it.
func (w *world) restore(s *shard, backup *version) bool {
	if slices.ContainsFunc(w.membersOn(s), func(m *member) bool { return !m.mayLose() }) {
		return false
	}
	w.replaceDisk(s, backup)
	return true
}

func (w *world) replaceDisk(s *shard, backup *version) {
	s.restore(backup)
	w.restart(s)
	for _, m := range w.membersOn(s) {
		m.lost = true
		clear(m.damaged)
		m.rereadHead()
	}
}

func (w *world) membersOn(s *shard) (members []*member) {
	for _, r := range w.groups() {
		for _, m := range r.records() {
			if m.shard == s {
				members = append(members, m)
			}
		}
	}
	return members
}

func damageRecord(w *world, t target) bool {
	_, values := t.member.items()
	if len(values) > 0 && w.chance(0.4) {
		values = values[len(values)-1:] // the head, which peers read too
	}
	return w.damage(t.member, values)
}

func damagePiece(w *world, t target) bool {
	pieces, _ := t.member.items()
	return w.damage(t.member, pieces)
}

// damage flips a bit of one item, cuts it short, or swaps in another's bytes.
func (w *world) damage(m *member, among []store.Item) bool {
	return m.mayLose() && w.corrupt(m, among)
}

// ruin destroys more of a route's records than the contract allows. An empty or damaged
// record can be told from a good one, so no route may give a wrong answer even now.
// Little more can be learned from the run, so this waits for the storm's last quarter.
func ruin(w *world, t target) bool {
	anyLost := slices.ContainsFunc(w.groups(), (*route).hasLost)
	if anyLost || w.successions || w.now < w.plan.calm+w.plan.stormy*3/4 {
		return false
	}
	for _, r := range w.groups() {
		r.ruined = true // they share the shards, and need the catalog
	}
	r, emptied := t.member.route, pick(w.dice, 0, 0.5, 1, 1)
	count := pick(w.dice, r.Quorum(), r.Size(), r.Quorum()+w.IntN(r.Size()-r.Quorum()+1))
	back := w.now + pick(w.dice, 0, w.span(ms, 3*time.Second))
	for _, i := range w.Perm(r.Size())[:count] {
		m := r.members[i]
		if w.chance(emptied) {
			w.replaceDisk(m.shard, nil)
			m.shard.down = back
			continue
		}
		_, values := m.items()
		w.corrupt(m, values[max(len(values)-1, 0):])
	}
	if w.chance(0.7) {
		kill(crew)(w, t)
	}
	for _, p := range w.processes { // whoever was held up wakes to find the disks gone
		w.after(w.span(ms, 100*ms), p.resume)
	}
	return true
}

func (w *world) corrupt(m *member, among []store.Item) bool {
	if len(among) == 0 {
		return false
	}
	it, other := &among[w.IntN(len(among))], pick(w.dice, among...)
	if len(it.Value) == 0 || m.damaged[string(it.Key)] {
		return false
	}
	switch value := bytes.Clone(it.Value); {
	case w.chance(0.2):
		it.Value = value[:w.IntN(len(value))]
	case w.chance(0.2) && !bytes.Equal(value, other.Value):
		it.Value = other.Value
	default:
		value[w.IntN(len(value))] ^= 1 << w.IntN(8)
		it.Value = value
	}
	w.spoil(m, it.Key)
	return true
}

func losePiece(w *world, t target) bool {
	m := t.member
	pieces, _ := m.items()
	if len(pieces) == 0 || !m.mayLose() {
		return false
	}
	i := w.IntN(len(pieces))
	w.spoil(m, pieces[i].Key)
	m.partition().items = slices.Delete(m.partition().items, i, i+1)
	return true
}

func (w *world) spoil(m *member, key []byte) {
	w.say(m.shard.host.name, "%s %s is spoiled", m, describeKey(key))
	if m.damaged == nil {
		m.damaged = map[string]bool{}
	}
	m.lost, m.damaged[string(key)] = true, true
}

// lossIn returns the extra key of [store.LossPrefix], as a shard would whose scrub has found some of the damage.
func (w *world) lossIn(partition string) []store.Item {
	m := w.members[partition]
	if m == nil || len(m.damaged) == 0 || w.chance(0.5) {
		return nil
	}
	w.reach("store: a node is told of a lost value")
	return []store.Item{{Key: []byte(store.LossPrefix + pick(w.dice, slices.Sorted(maps.Keys(m.damaged))...))}}
}

// recovered notes what a write has mended.
func (w *world) recovered(m *member, b store.Batch) {
	if len(m.damaged) > 0 {
		for _, it := range b.Puts {
			delete(m.damaged, string(it.Key))
		}
		for _, key := range b.Deletes {
			delete(m.damaged, string(key))
		}
	}
	switch {
	case m.damaged != nil && m.head.Abandoned():
		m.lost = true // a node may act on damage that it saw before it was mended
	case m.lost && len(m.damaged) == 0 && m.trusted():
		m.lost = false
		w.reach("a record that lost data catches up")
	}
}
