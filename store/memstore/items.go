package memstore

import (
	"bytes"
	"slices"

	"github.com/ferrybook/mayfly/store"
)

// Items are the contents of a partition, in key order.
type Items []store.Item

// Find returns where a key is, or would be.
func (s Items) Find(key []byte) (i int, found bool) {
	return slices.BinarySearchFunc(s, key, func(it store.Item, key []byte) int { return bytes.Compare(it.Key, key) })
}

// Apply makes a batch's puts, and then its deletes. Each of the two moves an item at
// most once, since a partition may hold a hundred thousand.
func (s *Items) Apply(b store.Batch) {
	var added []store.Item
	for _, it := range b.Puts {
		i, found := s.Find(it.Key)
		if found {
			(*s)[i] = it
		} else {
			added = append(added, it)
		}
	}
	s.insert(added)
	s.delete(b.Deletes)
}

// insert merges in items whose keys are new, from the last to the first.
func (s *Items) insert(added []store.Item) {
	slices.SortFunc(added, func(a, b store.Item) int { return bytes.Compare(a.Key, b.Key) })
	end := len(*s) // of the old items that have not yet moved
	*s = append(*s, added...)
	for before, it := range slices.Backward(added) {
		at, _ := (*s)[:end].Find(it.Key)
		copy((*s)[at+before+1:], (*s)[at:end])
		(*s)[at+before], end = it, at
	}
}

func (s *Items) delete(keys [][]byte) {
	var gaps []int
	for _, key := range keys {
		i, found := s.Find(key)
		if found {
			gaps = append(gaps, i)
		}
	}
	slices.Sort(gaps)
	gaps = append(slices.Compact(gaps), len(*s))
	end := gaps[0] // of the items that are in place
	for i, next := range gaps[1:] {
		end += copy((*s)[end:], (*s)[gaps[i]+1:next])
	}
	clear((*s)[end:])
	*s = (*s)[:end]
}

// Page answers a query, but for the boot and the incarnation.
func (s Items) Page(q store.Query) (page store.Page) {
	from, _ := s.Find(q.From)
	to := len(s)
	if len(q.To) > 0 {
		to, _ = s.Find(q.To)
	}
	if q.Last {
		from = max(from, to-1)
	}
	for size := 0; from < to && size < q.Limit(); from++ {
		it := s[from]
		if q.KeysOnly {
			it.Value = nil
		}
		page.Items = append(page.Items, it)
		size += len(it.Key) + len(it.Value)
	}
	page.More = from < to
	return page
}
