package sim

import (
	"slices"

	witnesses "github.com/ferrybook/mayfly/internal/quorum"
	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

// A disk is a shard's data. It remembers every state that it has been in, those
// abandoned by a rollback too, because any of them could be somebody's backup.
type disk struct {
	partitions map[string]*partition
	versions   []*version       // in the order they were made
	current    *version         // nil for an empty disk
	streak     witnesses.Streak // as far as its machine remembers
	sure       witnesses.Streak // and other machines prove
}

type partition struct {
	fence store.Fence
	items memstore.Items
}

// A version is one change, made to the version before.
type version struct {
	before    *version
	partition string
	fence     store.Fence
	batch     store.Batch
	step      rollback.Step // that was stored after it, if any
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
	d.current = &version{before: d.current, partition: name, fence: fence, batch: b}
	d.versions = append(d.versions, d.current)
	d.partition(name).apply(d.current)
}

// restore puts the disk back as it was at v.
func (d *disk) restore(v *version) {
	d.current, d.partitions, d.streak = v, map[string]*partition{}, nil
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
	p.items.Apply(v.batch)
}

func (p *partition) read(q store.Query) store.Page {
	page := p.items.Page(q)
	page.Incarnation = p.fence.Incarnation
	return page
}

func (p *partition) get(key []byte) []byte {
	if i, found := p.items.Find(key); found {
		return p.items[i].Value
	}
	return nil
}
