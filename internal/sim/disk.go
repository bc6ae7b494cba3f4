package sim

import (
	"bytes"
	"slices"

	"github.com/ferrybook/mayfly/store"
)

// A disk is a shard's data. It remembers every state that it has been in, those
// abandoned by a rollback too, because any of them could be somebody's backup.
type disk struct {
	partitions map[string]*partition
	versions   []*version // in the order they were made
	current    *version   // nil for an empty disk
}

type partition struct {
	fence store.Fence
	items []store.Item // in key order
}

// A version is one change, made to the version before.
type version struct {
	before    *version
	partition string
	fence     store.Fence
	batch     store.Batch
}

func (d *disk) partition(name string) *partition {
	p := d.partitions[name]
	if p == nil {
		p = &partition{}
		d.partitions[name] = p
	}
	return p
}

func (d *disk) change(name string, fence store.Fence, b store.Batch) {
	d.current = &version{d.current, name, fence, b}
	d.versions = append(d.versions, d.current)
	d.partition(name).apply(d.current)
}

// restore puts the disk back as it was at v.
func (d *disk) restore(v *version) {
	d.current, d.partitions = v, map[string]*partition{}
	var changes []*version
	for ; v != nil; v = v.before {
		changes = append(changes, v)
	}
	for _, v := range slices.Backward(changes) {
		d.partition(v.partition).apply(v)
	}
}

func (p *partition) apply(v *version) {
	p.fence = v.fence
	for _, it := range v.batch.Puts {
		if i, found := p.find(it.Key); found {
			p.items[i] = it
		} else {
			p.items = slices.Insert(p.items, i, it)
		}
	}
	for _, key := range v.batch.Deletes {
		if i, found := p.find(key); found {
			p.items = slices.Delete(p.items, i, i+1)
		}
	}
}

func (p *partition) read(q store.Query) store.Page {
	from, _ := p.find(q.From)
	to := len(p.items)
	if len(q.To) > 0 {
		to, _ = p.find(q.To)
	}
	if q.Last {
		from = max(from, to-1)
	}
	page := store.Page{Incarnation: p.fence.Incarnation}
	for size := 0; from < to && size < q.Limit(); from++ {
		it := p.items[from]
		if q.KeysOnly {
			it.Value = nil
		}
		page.Items = append(page.Items, it)
		size += len(it.Key) + len(it.Value)
	}
	page.More = from < to
	return page
}

func (p *partition) find(key []byte) (int, bool) {
	return slices.BinarySearchFunc(p.items, key, func(it store.Item, key []byte) int { return bytes.Compare(it.Key, key) })
}

func (p *partition) get(key []byte) []byte {
	if i, found := p.find(key); found {
		return p.items[i].Value
	}
	return nil
}
