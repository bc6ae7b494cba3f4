package sim

import (
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/store"
)

// provision creates a route's records, as a keeper's process does before it staffs them.
func (w *world) provision(r *route) {
	w.withProvisioner(func(p records.Provisioner) {
		p.Inspect(r.Group, func(inv records.Inventory) {
			p.Create(inv, func(err error) {
				if err != nil {
					w.fail(Crash, "%s cannot be created: %v", r.Name, err)
				}
			})
		})
	})
}

// withProvisioner runs the real provisioner to its end, in no time and with no fault.
func (w *world) withProvisioner(use func(records.Provisioner)) {
	l := loop.New(uint64(w.steps))
	l.Turn(0, genesis+w.now.Milliseconds(), func() { use(records.Provisioner{Loop: l, Shards: directShards{w, l}}) })
}

// directShards reaches the disks at once, and answers later in the same turn.
type directShards struct {
	w    *world
	loop *loop.Loop
}

func (d directShards) Claim(shard int, b store.Bid, done func(store.Claim, error)) {
	s := d.w.shards[shard]
	claim := store.Claim{Partition: b.Partition, Boot: s.boot, Incarnation: b.Incarnation}
	fence, err := s.partition(b.Partition).fence.Raise(b)
	if err == nil {
		s.change(b.Partition, fence, store.Batch{})
		d.w.members[b.Partition].owner = claim
	}
	d.loop.Defer(func() { done(claim, err) })
}

func (d directShards) Write(shard int, c store.Claim, b store.Batch, done func(error)) {
	s := d.w.shards[shard]
	fence := s.partition(c.Partition).fence
	err := fence.Admit(s.boot, c)
	if err == nil {
		s.change(c.Partition, fence, b)
		d.w.members[c.Partition].rereadHead()
	}
	d.loop.Defer(func() { done(err) })
}

func (d directShards) Read(shard int, q store.Query, done func(store.Page, error)) {
	s := d.w.shards[shard]
	page := s.partition(q.Partition).read(q)
	page.Boot = s.boot
	d.loop.Defer(func() { done(page, nil) })
}

// rereadHead takes up a change to the disk that no worker made.
func (m *member) rereadHead() {
	m.head = wal.Head{}
	if _, values := m.items(); len(values) > 0 {
		m.head, _ = wal.DecodeHead(m.name, values[len(values)-1])
	}
}
