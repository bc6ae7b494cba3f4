package catalog

import (
	"maps"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A merger makes lists of the newest entry that it has been given for each number, and for each name.
type merger struct {
	last    *List
	changes map[group.Number]Entry // since then
	// numbers has the group that holds each name, or else one that has had it. A name's key is its hash, or the next that was free.
	numbers map[uint32]group.Number
}

// maxChanges bounds the entries that a merger holds decoded.
const maxChanges = 4096

func newMerger() *merger { return &merger{last: new(List), numbers: map[uint32]group.Number{}} }

func (m *merger) clone() *merger { return &merger{last: m.list(), numbers: maps.Clone(m.numbers)} }

// list returns the entries as they stand. It changes nothing if none has been merged since its last call.
func (m *merger) list() *List {
	if m.changes != nil {
		m.last, m.changes = m.last.with(m.changes), nil
	}
	return m.last
}

// end returns the last list that the merger is to make. A client that knows nothing can then adopt it as it is.
func (m *merger) end() *List {
	l := m.list()
	return &List{own: l.own, pages: l.pages, cohorts: l.cohorts, numbers: m.numbers}
}

func (m *merger) numbered(n group.Number) Entry {
	if e, changed := m.changes[n]; changed {
		return e
	}
	return m.last.Get(n)
}

// named returns the entry that holds a name, or else one that has had it, or else the zero Entry.
func (m *merger) named(name string) Entry {
	_, e := m.find(name)
	return e
}

func (m *merger) find(name string) (key uint32, _ Entry) {
	for key = uint32(xxhash.Sum64String(name)); ; key++ {
		n, taken := m.numbers[key]
		if !taken {
			return key, Entry{}
		}
		if e := m.numbered(n); e.Name == name {
			return key, e
		}
	}
}

// merge takes each entry in place of those that it overrules.
func (m *merger) merge(entries ...Entry) {
	for _, e := range entries {
		if m.numbered(e.Number).Revision >= e.Revision {
			continue
		}
		key, namesake := m.find(e.Name)
		rivals := e.holdsName() && namesake.holdsName()
		if rivals && namesake.Revision > e.Revision {
			continue
		}
		if m.changes == nil {
			m.changes = map[group.Number]Entry{}
		}
		if rivals {
			m.changes[namesake.Number] = Entry{}
		}
		if m.changes[e.Number] = e; e.holdsName() || !namesake.holdsName() {
			m.numbers[key] = e.Number
		}
		if len(m.changes) >= maxChanges {
			m.list()
		}
	}
}
