package bucket

import (
	"bytes"
	"iter"
	"slices"
	"strings"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/store"
)

type partitions map[string]*partition

type partition struct {
	// These two are as the confirmed log has them.
	fence store.Fence
	index index

	raised   store.Fence // by this run's last bid, which may be unconfirmed
	raisedAt uint64      // where that ends in the log; 0 if there has been none
}

func (ps partitions) of(name string) *partition {
	if ps[name] == nil {
		ps[strings.Clone(name)] = new(partition)
	}
	return ps[name]
}

// latest returns the fence by which the next call is judged, and how much of the log must be confirmed for that to hold. p may be nil.
func (p *partition) latest() (_ store.Fence, restsOn uint64) {
	switch {
	case p == nil:
		return store.Fence{}, 0
	case p.raisedAt == 0:
		return p.fence, 0
	}
	return p.raised, p.raisedAt
}

// A frozen partition is one as it was at some moment.
type frozen struct {
	name  string
	fence store.Fence
	index index
}

// freeze returns every partition that has been claimed, in no order.
func (ps partitions) freeze() []frozen {
	all := make([]frozen, 0, len(ps))
	for name, p := range ps {
		if p.fence.Incarnation > 0 {
			all = append(all, frozen{name, p.fence, slices.Clone(p.index)})
		}
	}
	return all
}

func byName(a, b frozen) int { return strings.Compare(a.name, b.name) }

// An index has a partition's entries in order. Pages never change, so a clone of the list is a snapshot, their bytes
// may be lent to callers, and a checkpoint writes only those that are new.
type index []*page

// A page has one or more entries, and no deletion.
type page struct {
	entries []byte
	lastKey []byte
	stored  *storedPage // nil until a checkpoint has written it. Only the checkpoints use this.
}

const maxPage = 4 << 10

func (pg *page) all(yield func(entry) bool) {
	for r := codec.NewViewer(pg.entries); r.Len() > 0 && yield(readEntry(&r)); {
	}
}

// push adds an entry whose key is above all others.
func (x *index) push(e entry) {
	var w codec.Writer
	if last := len(*x) - 1; last >= 0 && len((*x)[last].entries)+len(e.key)+len(e.value) < maxPage {
		w, *x = (*x)[last].entries, (*x)[:last] // the old page shows none of what is appended
	}
	start := len(w)
	e.write(&w)
	r := codec.NewViewer(w[start:])
	*x = append(*x, &page{entries: w, lastKey: r.Bytes()})
}

// pageFor returns the first page with a key that is not below key, or len(x).
func (x index) pageFor(key []byte) int {
	if len(x) == 0 || bytes.Compare(x[len(x)-1].lastKey, key) < 0 {
		return len(x) // the usual case, for a log
	}
	i, _ := slices.BinarySearchFunc(x, key, func(pg *page, key []byte) int { return bytes.Compare(pg.lastKey, key) })
	return i
}

// apply carries out changes that are in order of key.
func (x *index) apply(changes []entry) {
	for len(changes) > 0 {
		first := x.pageFor(changes[0].key)
		if first == len(*x) {
			break
		}
		end := first + 1
		if end < len(*x) && len((*x)[first].entries)+len((*x)[end].entries) < maxPage {
			end++ // so that small pages do not pile up
		}
		var merged index
		for old := range (*x)[first:end].from(nil) {
			kept := true
			for ; len(changes) > 0 && bytes.Compare(changes[0].key, old.key) <= 0; changes = changes[1:] {
				if kept = !bytes.Equal(changes[0].key, old.key); changes[0].kind != deletion {
					merged.push(changes[0])
				}
			}
			if kept {
				merged.push(old)
			}
		}
		*x = slices.Replace(*x, first, end, merged...)
	}
	for _, e := range changes {
		if e.kind != deletion {
			x.push(e)
		}
	}
}

// from yields the entries whose keys are not below first.
func (x index) from(first []byte) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		for i, pg := range x[x.pageFor(first):] {
			for e := range pg.all {
				if (i > 0 || bytes.Compare(e.key, first) >= 0) && !yield(e) {
					return
				}
			}
		}
	}
}

// has reports whether the index has that very entry.
func (x index) has(e entry) bool {
	for found := range x.from(e.key) {
		return bytes.Equal(found.key, e.key) && found.at == e.at && bytes.Equal(found.value, e.value)
	}
	return false
}

// lastBelow returns the greatest key below a bound, or nil. An empty bound is none.
func (x index) lastBelow(bound []byte) (key []byte) {
	i := len(x)
	if len(bound) > 0 {
		i = x.pageFor(bound)
	}
	if i > 0 {
		key = x[i-1].lastKey
	}
	for e := range x[i:].from(nil) {
		if bytes.Compare(e.key, bound) >= 0 {
			break
		}
		key = e.key
	}
	return key
}

// find returns a query's page, and the entries of its items. Values that are in blobs are left for [folder.fill]. p may be nil.
func (p *partition) find(q store.Query) (pg store.Page, entries []entry) {
	if p == nil {
		return pg, nil
	}
	pg.Incarnation = p.fence.Incarnation
	from, size := q.From, 0
	if q.Last {
		if last := p.index.lastBelow(q.To); bytes.Compare(last, from) > 0 {
			from = last
		}
	}
	for e := range p.index.from(from) {
		if len(q.To) > 0 && bytes.Compare(e.key, q.To) >= 0 {
			break
		}
		if pg.More = size >= q.Limit(); pg.More {
			break
		}
		if q.KeysOnly {
			e = entry{key: e.key, kind: inline}
		}
		pg.Items, entries = append(pg.Items, store.Item{Key: e.key, Value: e.value}), append(entries, e)
		size += len(e.key) + e.size()
	}
	return pg, entries
}
