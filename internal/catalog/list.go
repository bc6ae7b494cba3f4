package catalog

import (
	"bytes"
	"cmp"
	"encoding/json"
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A List is the catalog's entries at one moment. It never changes, and shares its unchanged pages with the lists
// before and after it. The zero List is empty.
//
// Every gateway, keeper and `up` holds one, so entries stay in their stored form: some 50 bytes, with no
// pointer for the collector to follow. Work that is repeated must not go through [List.All]. It has
// [List.Changes], [List.Unsettled] and [List.Cohorts], which routes at rest make no dearer. See journal/decisions/many-routes.md.
type List struct {
	own     Entry                  // the catalog's, if it has had a move
	pages   map[group.Number]*page // by their first numbers
	cohorts map[Cohort]int
	numbers map[uint32]group.Number // as in a merger, if one has ended with this list

	decoding  sync.Once
	unsettled []Entry

	noting  sync.Once
	deleted map[group.ID]bool
}

// A page has the entries of copyItemSize numbers, as an item of a shard's copy does.
type page struct {
	data    []byte
	ends    [copyItemSize]uint32
	kinds   [copyItemSize]kind
	has     kind // all of those
	highest Revision
}

// A kind sorts entries by who must look at them. Kinds can be joined into sets.
type kind uint8

const (
	atRest kind = 1 << iota
	unsettled
	tombstone
	anyKind = atRest | unsettled | tombstone
)

func (e Entry) kind() kind {
	switch {
	case e.Stage == 0:
		return 0
	case len(e.Leftovers)+len(e.Predecessors) > 0 || e.From != 0 || e.Moving():
		return unsettled
	case e.Stage == Live:
		return atRest
	case e.Stage == Erased:
		return tombstone
	}
	return unsettled
}

// stored returns nothing for a number that has no entry.
func (p *page) stored(i group.Number) []byte {
	switch {
	case p == nil:
		return nil
	case i == 0:
		return p.data[:p.ends[0]]
	}
	return p.data[p.ends[i-1]:p.ends[i]]
}

func (p *page) entry(i group.Number) Entry {
	r := codec.NewReader(p.stored(i))
	if r.Len() == 0 {
		return Entry{}
	}
	return readEntry(&r)
}

// with returns the page that begins at a number, after some changes. The zero Entry removes one.
func (p *page) with(first group.Number, changes map[group.Number]Entry) *page {
	next, data := new(page), codec.Writer{}
	for i := range group.Number(copyItemSize) {
		start := len(data)
		switch e, changed := changes[first+i]; {
		case first+i == group.Catalog.Number:
		case e.Stage != 0:
			e.write(&data)
			next.kinds[i] = e.kind()
		case !changed && p != nil:
			data, next.kinds[i] = append(data, p.stored(i)...), p.kinds[i]
		}
		r := codec.NewReader(data[start:])
		next.ends[i], next.has, next.highest = uint32(len(data)), next.has|next.kinds[i], max(next.highest, Revision(r.Uint()))
	}
	next.data = bytes.Clone(data)
	return next
}

// ListOf returns the list of some entries, each of another number.
func ListOf(entries ...Entry) *List {
	changes := map[group.Number]Entry{}
	for _, e := range entries {
		changes[e.Number] = e
	}
	return new(List).with(changes)
}

func (l *List) with(changes map[group.Number]Entry) *List {
	next := &List{own: l.own, pages: map[group.Number]*page{}, cohorts: map[Cohort]int{}}
	maps.Copy(next.pages, l.pages)
	maps.Copy(next.cohorts, l.cohorts)
	for n, e := range changes {
		if n == group.Catalog.Number {
			next.own = e
			continue
		}
		next.count(l.Get(n), -1)
		next.count(e, +1)
		if first := n - n%copyItemSize; next.pages[first] == l.pages[first] {
			next.pages[first] = l.pages[first].with(first, changes)
		}
	}
	return next
}

// Get returns the entry with a number, or the zero Entry.
func (l *List) Get(n group.Number) Entry {
	if n == group.Catalog.Number {
		return l.own
	}
	return l.pages[n-n%copyItemSize].entry(n % copyItemSize)
}

// Of returns the entries whose present groups are among some, in order of number.
func (l *List) Of(groups []group.Group) (entries []Entry) {
	for _, g := range groups {
		if e := l.Get(g.Number); e.ID == g.ID {
			entries = append(entries, e)
		}
	}
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Number, b.Number) })
	return slices.CompactFunc(entries, func(a, b Entry) bool { return a.Number == b.Number })
}

// All yields every route's entry, in order of number.
func (l *List) All() iter.Seq[Entry] { return l.ofKind(anyKind) }

// Groups decodes all the groups at any of some stages, in order of number.
func (l *List) Groups(stages ...Stage) (groups []group.Group) {
	kinds := anyKind
	if !slices.Contains(stages, Live) {
		kinds &^= atRest
	}
	if !slices.Contains(stages, Erased) {
		kinds &^= tombstone
	}
	groups = slices.Grow(groups, l.Count(stages...))
	for e := range l.ofKind(kinds) {
		if slices.Contains(stages, e.Stage) {
			groups = append(groups, e.Group)
		}
	}
	return groups
}

// Existing yields the numbers of the groups that are Pending or Live, in order. It decodes none that is at rest.
func (l *List) Existing(yield func(group.Number) bool) {
	for _, first := range slices.Sorted(maps.Keys(l.pages)) {
		p := l.pages[first]
		for i := range group.Number(copyItemSize) {
			if (p.kinds[i] == atRest || p.kinds[i] == unsettled && p.entry(i).Stage <= Live) && !yield(first+i) {
				return
			}
		}
	}
}

// Tombstones yields the entries that are Erased, and not [List.Unsettled].
func (l *List) Tombstones() iter.Seq[Entry] { return l.ofKind(tombstone) }

// Unsettled returns the entries that may call for a keeper's work, in order of number. The others are
// Live or Erased, and have no trace of a succession and no move to finish. The caller must not change them.
func (l *List) Unsettled() []Entry {
	l.decoding.Do(func() { l.unsettled = slices.Clip(slices.Collect(l.ofKind(unsettled))) })
	return l.unsettled
}

func (l *List) deletedRoutes() map[group.ID]bool {
	l.noting.Do(func() {
		l.deleted = map[group.ID]bool{}
		for _, g := range l.Groups(Deleting, Deleted, Erased) {
			l.deleted[g.RouteID()] = true
		}
	})
	return l.deleted
}

func (l *List) ofKind(kinds kind) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for _, first := range slices.Sorted(maps.Keys(l.pages)) {
			p := l.pages[first]
			for i := group.Number(0); i < copyItemSize && p.has&kinds != 0; i++ {
				if p.kinds[i]&kinds != 0 && !yield(p.entry(i)) {
					return
				}
			}
		}
	}
}

// withOwn is All, after the catalog's own entry if that has had a move.
func (l *List) withOwn(yield func(Entry) bool) {
	if l.own.Revision == 0 || yield(l.own) {
		l.All()(yield)
	}
}

// Changes yields each route's entry that differs from another list's, as it is there and here, in order of number.
// Where a list has none, that is the zero Entry.
func (l *List) Changes(from *List) iter.Seq2[Entry, Entry] {
	return func(yield func(was, is Entry) bool) {
		if l == from {
			return
		}
		firsts := slices.AppendSeq(slices.Collect(maps.Keys(l.pages)), maps.Keys(from.pages))
		slices.Sort(firsts)
		for _, first := range slices.Compact(firsts) {
			was, is := from.pages[first], l.pages[first]
			for i := group.Number(0); i < copyItemSize && was != is; i++ {
				if !bytes.Equal(was.stored(i), is.stored(i)) && !yield(was.entry(i), is.entry(i)) {
					return
				}
			}
		}
	}
}

// highest returns the revision of the last change to a route.
func (l *List) highest() (r Revision) {
	for _, p := range l.pages {
		r = max(r, p.highest)
	}
	return r
}

// last returns the highest number that has an entry.
func (l *List) last() (n group.Number) {
	for first, p := range l.pages {
		if len(p.data) > 0 {
			i, _ := slices.BinarySearch(p.ends[:], uint32(len(p.data)))
			n = max(n, first+group.Number(i))
		}
	}
	return n
}

// MarshalJSON gives the entries in their stored form.
func (l *List) MarshalJSON() ([]byte, error) {
	var parts [][]byte
	if l.own.Revision != 0 {
		parts = append(parts, encodeEntries(l.own))
	}
	for _, p := range l.pages {
		parts = append(parts, p.data)
	}
	return json.Marshal(parts)
}

// UnmarshalJSON is for a list that nobody has used yet.
func (l *List) UnmarshalJSON(text []byte) error {
	var parts [][]byte
	if err := json.Unmarshal(text, &parts); err != nil {
		return err
	}
	merged := newMerger()
	for _, part := range parts {
		entries, err := decodeEntries(part)
		if err != nil {
			return err
		}
		merged.merge(entries...)
	}
	read := merged.end()
	l.own, l.pages, l.cohorts, l.numbers = read.own, read.pages, read.cohorts, read.numbers
	return nil
}
