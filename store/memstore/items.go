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

// Apply makes a batch's puts, and then its deletes.
func (s *Items) Apply(b store.Batch) {
	for _, it := range b.Puts {
		if i, found := s.Find(it.Key); found {
			(*s)[i] = it
		} else {
			*s = slices.Insert(*s, i, it)
		}
	}
	for _, key := range b.Deletes {
		if i, found := s.Find(key); found {
			*s = slices.Delete(*s, i, i+1)
		}
	}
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
