package lsm

import (
	"bytes"
	"slices"

	"github.com/ferrybook/mayfly/internal/node/record"
)

// A shared family is in some order of its own, such as that of time. Each of its rows has an owner, another
// family, and must not outlast that for good. Nothing says which tables have a retired owner's rows. So once the
// history has given up a retirement, all tables of shared families are swept. That is at most once in a retention.

func (t *Tree) shared(family []byte) bool {
	return slices.ContainsFunc(t.cfg.Shared, func(f []byte) bool { return bytes.Equal(f, family) })
}

// buryOrphans has the tables of shared families swept, if that is due. No step may be under way, since its output would be left out.
func (t *Tree) buryOrphans(m *manifest) {
	if m.orphaned == 0 || m.trimmed < m.orphaned {
		return
	}
	var found []*table
	for _, family := range t.cfg.Shared {
		for _, r := range m.runs {
			tables := r.from(family)
			for i := 0; i < len(tables) && bytes.Compare(familyOf(tables[i].first), family) <= 0; i++ {
				if x, ok := t.cache.peek(pieceID{tables[i].id, 0}).(*index); !ok || x.share(family) > 0 {
					found = append(found, &tables[i])
				}
			}
		}
	}
	// The last round must end first, or with a short retention its first tables would be swept for ever, and no others.
	if m.trimmed >= m.buried && slices.ContainsFunc(found, func(tb *table) bool { return tb.dead > 0 }) {
		return
	}
	for _, tb := range found {
		tb.dead, m.buried = max(tb.dead, 1), min(m.buried, m.trimmed)
	}
	m.orphaned = 0
}

// orphan reports whether the tables say that the owner of a shared family's row is retired. What is only in memory
// does not count, as in reaper.judge. If it is not yet known, the step goes on once its fetches have ended.
func (t *Tree) orphan(r *reaper, of row) (dead, known bool) {
	owner := t.cfg.Owner(of.key, of.value)
	if owner == nil {
		return false, true
	}
	if r.hold == nil {
		r.hold = new(Hold)
	}
	tombstone := appendTombstone(nil, owner)
	value, known := t.begin(r.hold, record.Background).stored(tombstone, hashKey(tombstone))
	if r.fetching = !known; known && r.hold.weight > maxAwaited {
		r.hold.Release()
	}
	return value != nil, known
}

// resumeStep goes on with a step that has waited to learn of an owner.
func (t *Tree) resumeStep() {
	if s := t.step; s != nil && s.waiting && s.reaper.fetching && !s.reaper.hold.Waiting() {
		s.waiting = false
		t.yield(t.work)
	}
}
