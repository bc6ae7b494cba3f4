package lsm

import (
	"bytes"
	"slices"
	"sort"
	"strings"

	"github.com/ferrybook/mayfly/internal/base/codec"
)

// A cut is a range of keys that has been deleted: from one up to, but not including, another.
//
// A cut in memory hides the rows of everything older. The flush of those changes marks it on each
// table that it touches, in the manifest, and it then hides the rows of that table alone. So no
// row needs a sequence number, and a table without cuts costs a reader nothing.
type cut struct{ from, to string }

// cuts are in order, and neither overlap nor touch.
type cuts []cut

// cutOverhead is what a cut counts for beyond its keys. Each costs more than a row does.
const cutOverhead = 256

// with adds a cut, in place.
func (cs cuts) with(c cut) cuts {
	i := sort.Search(len(cs), func(i int) bool { return cs[i].to >= c.from })
	j := sort.Search(len(cs), func(j int) bool { return cs[j].from > c.to })
	if i < j {
		c = cut{min(c.from, cs[i].from), max(c.to, cs[j-1].to)}
	}
	return slices.Replace(cs, i, j, c)
}

// union returns new cuts that hide what these do, and others that may be in any order. It sorts those.
func (cs cuts) union(others []cut) cuts {
	slices.SortFunc(others, func(a, b cut) int { return strings.Compare(a.from, b.from) })
	all := make(cuts, 0, len(cs)+len(others))
	for len(cs)+len(others) > 0 {
		var c cut
		if len(others) == 0 || len(cs) > 0 && cs[0].from < others[0].from {
			c, cs = cs[0], cs[1:]
		} else {
			c, others = others[0], others[1:]
		}
		if last := len(all) - 1; last >= 0 && all[last].to >= c.from {
			all[last].to = max(all[last].to, c.to)
		} else {
			all = append(all, c)
		}
	}
	return all
}

// over returns the end of the cut that hides a key, if one does.
func (cs cuts) over(key []byte) (to string, hidden bool) {
	if len(cs) == 0 {
		return "", false
	}
	i := sort.Search(len(cs), func(i int) bool { return cs[i].to > string(key) })
	if i == len(cs) || cs[i].from > string(key) {
		return "", false
	}
	return cs[i].to, true
}

// within returns the cuts that hide any key from one up to another.
func (cs cuts) within(from, to string) cuts {
	cs = cs[sort.Search(len(cs), func(i int) bool { return cs[i].to > from }):]
	return cs[:sort.Search(len(cs), func(i int) bool { return cs[i].from >= to })]
}

// encode has each bound written by a function.
func (cs cuts) encode(w *codec.Writer, bound func(string)) {
	w.Uint(uint64(len(cs)))
	for _, c := range cs {
		bound(c.from)
		bound(c.to)
	}
}

// numberBounds returns a function that writes a new bound after a 0, and in the place of any
// other its number, from 1. A cut is marked on a table of every run, and its bounds may be long.
func numberBounds(w *codec.Writer) func(string) {
	numbers := map[string]uint64{}
	return func(bound string) {
		n := numbers[bound]
		if w.Uint(n); n == 0 {
			w.String(bound)
			numbers[bound] = uint64(len(numbers) + 1)
		}
	}
}

// numberedBounds returns a function that reads those.
func numberedBounds(r *codec.Reader) func() string {
	var bounds []string
	return func() string {
		n := r.Uint()
		if n == 0 {
			bounds = append(bounds, r.String())
			n = uint64(len(bounds))
		} else if n > uint64(len(bounds)) {
			r.Fail()
			return ""
		}
		return bounds[n-1]
	}
}

func decodeCuts(r *codec.Reader, bound func() string) (cs cuts) {
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		c := cut{bound(), bound()}
		if c.from >= c.to || len(cs) > 0 && c.from <= cs[len(cs)-1].to {
			r.Fail()
		}
		cs = append(cs, c)
	}
	return cs
}

// mark adds the parts of the cuts that lie within the table.
func (t *table) mark(cs cuts) {
	first, end := string(t.first), string(t.last)+"\x00"
	if cs = cs.within(first, end); len(cs) == 0 {
		return
	}
	t.cuts, t.measured = slices.Clone(t.cuts), false // older manifests share the list
	for _, c := range cs {
		t.cuts = t.cuts.with(cut{max(c.from, first), min(c.to, end)})
	}
}

// mark marks the cuts of a flush on the tables that are older than it.
func (m *manifest) mark(cs cuts) {
	if len(cs) == 0 {
		return
	}
	for _, r := range m.runs {
		for i := range r.tables {
			r.tables[i].mark(cs)
		}
	}
}

// marks returns how many cuts the manifest's tables have in all.
func (m *manifest) marks() (n int) {
	for _, r := range m.runs {
		for _, t := range r.tables {
			n += len(t.cuts)
		}
	}
	return n
}

// markSize is the memory that each of those takes, but for its bounds.
const markSize = 32

// overcut reports whether the manifest's cuts take twice the room that its tables may. Sweeps are then due.
func (m *manifest) overcut(l limits) bool {
	if m.marks() <= maxCuts/l.scale {
		return false
	}
	size, seen := markSize*m.marks(), map[cut]bool{}
	for t := range m.tables() {
		for _, c := range t.cuts {
			if !seen[c] {
				seen[c], size = true, size+len(c.from)+len(c.to)
			}
		}
	}
	return size >= 2*l.listed
}

// void reports whether a cut hides all of the table.
func (t *table) void() bool {
	to, hidden := t.cuts.over(t.first)
	return hidden && to > string(t.last)
}

// A deletion is one call of Txn.Cut.
type deletion struct {
	cut
	few  bool     // the tree has only these keys there
	keys [][]byte // so they are deleted one by one
}

// Getting rid of a cut takes a new copy of each table that it touches. For a range with
// no more rows and bytes than these, a look at its keys is far cheaper.
const (
	fewRows  = 64
	fewBytes = 32 << 10
)

// Cut deletes the keys from one up to another, which are of one family. Whether it reads
// anything depends on what is in memory, and makes no difference to what is seen.
func (x *Txn) Cut(from, to []byte) {
	d := deletion{cut: cut{string(from), string(to)}}
	if d.from >= d.to {
		return
	}
	x.writes.cut(d.cut)
	if d.few = x.fetched < maxAwaited; d.few {
		rows, room, older := fewRows/x.tree.limits.scale+2, fewBytes, x.memtables()
		//guard:small-range-is-listed-as-the-tree-has-it older[1:] => older[:]
		for key, value := range x.rows(older[1:], from, 2) {
			if string(key) >= d.to {
				break
			}
			if rows, room = rows-1, room-len(value); rows < 0 || room < 0 {
				d.few, d.keys = false, nil
				break
			}
			if value != nil {
				d.keys = append(d.keys, bytes.Clone(key))
			}
		}
	}
	x.deletions = append(x.deletions, d)
}

// Cut is Txn.Cut for rows that nobody will ask for again. It takes effect at once.
func (t *Tree) Cut(from, to []byte) { t.active.cut(cut{string(from), string(to)}) }

// Cuts calls f with each range that the transaction has deleted, in order. Those that touch count as one.
func (x *Txn) Cuts(f func(from, to string)) {
	for _, c := range x.writes.cuts {
		f(c.from, c.to)
	}
}

func (d deletion) apply(m *memtable) {
	if !d.few {
		m.cut(d.cut)
	}
	for _, key := range d.keys {
		m.put(key, nil, false)
	}
}

// past returns the first key, from one on, that no cut of the memtables hides.
func past(memtables []*memtable, key []byte) (clear []byte, moved bool) {
	for i := 0; i < len(memtables); i++ {
		if to, hidden := memtables[i].cuts.over(key); hidden {
			key, moved, i = []byte(to), true, -1
		}
	}
	return key, moved
}
