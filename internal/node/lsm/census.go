package lsm

import (
	"bytes"
	"slices"

	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// A Census finds out whether a group's partitions, between them, still hold a snapshot.
// It changes nothing. Closing its Access's Loop cancels it.
type Census struct {
	access *record.Access
	found  map[state.TableID]bool // snapshots share most of their tables
}

// NewCensus returns a census of a's group.
func NewCensus(a *record.Access) *Census { return &Census{a, map[state.TableID]bool{}} }

// IsGone reports whether every partition has said that it lacks one of a snapshot's tables.
// A shard that does not answer may have it, so then the snapshot is not gone.
func (c *Census) IsGone(root state.Root, done func(gone bool)) {
	if root.LogIndex == 0 {
		done(false)
		return
	}
	job := c.access.Job()
	end := func(gone bool) {
		job.Loop.Close()
		done(gone)
	}
	read := func(id state.TableID, found func(store.Item)) {
		find(job, span{table: id, to: int(id.Pieces)}, func(pieces []store.Item) { found(pieces[0]) }, end)
	}
	read(root.Manifest, func(head store.Item) {
		readManifest(head, read, func(m *manifest, err error) {
			if err != nil {
				end(lacks(err))
				return
			}
			tables := slices.Collect(m.tables())
			findSuspects(job, tables, end)
			c.findEach(job, tables, end)
		})
	})
}

func (c *Census) findEach(job *record.Access, tables []table, end func(gone bool)) {
	for len(tables) > 0 && c.found[tables[0].id] {
		tables = tables[1:]
	}
	if len(tables) == 0 {
		end(false)
		return
	}
	find(job, tables[0].whole(), func(pieces []store.Item) {
		id := tables[0].id
		if !isBundle(id) {
			c.found[id] = true
			c.findEach(job, tables[1:], end)
			return
		}
		b, err := openBundle(pieces[0], id)
		if err != nil {
			end(lacks(err))
			return
		}
		c.findEach(job, append(b.tables(), tables[1:]...), end)
	}, end)
}

// findSuspects looks out of turn for the tables of which a store says that it has lost a piece. A
// huge snapshot takes too long to read through. The store's word is only a hint, as in mend.
func findSuspects(job *record.Access, tables []table, end func(gone bool)) {
	q := store.Query{From: []byte(store.LossPrefix), KeysOnly: true, MaxBytes: 1}
	for _, n := range job.Group.Nodes() {
		job.TryRead(n, q, func(p store.Page, err error) {
			if err != nil || len(p.Items) == 0 {
				return
			}
			key, lost := bytes.CutPrefix(p.Items[0].Key, []byte(store.LossPrefix))
			i := slices.IndexFunc(tables, func(t table) bool { return isPiece(key, t.id) || covers(t.id, tableOf(key)) })
			if !lost || i < 0 {
				return
			}
			failed := func(allLack bool) {
				if allLack {
					end(true)
				}
			}
			find(job, tables[i].whole(), func(pieces []store.Item) {
				if !covers(tables[i].id, tableOf(key)) {
					return
				}
				if b, err := openBundle(pieces[0], tables[i].id); err == nil {
					volume := b.table(tableOf(key))
					find(job, volume.whole(), func([]store.Item) {}, failed)
				}
			}, failed)
		})
	}
}

// find looks for a span in every partition. If it fails, it says whether all of them lack it.
func find(job *record.Access, sp span, found func([]store.Item), failed func(allLack bool)) {
	nodes, lacking := job.Group.Nodes(), 0
	(&search{
		access: job, span: sp, sources: nodes, priority: record.Background, found: found,
		refused: func(_ group.Node, err error) {
			if lacks(err) {
				lacking++
			}
		},
		exhausted: func() { failed(lacking == len(nodes)) },
	}).start()
}
