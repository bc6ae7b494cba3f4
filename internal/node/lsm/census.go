package lsm

import (
	"bytes"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// A Census finds out whether a group's partitions, between them, still hold a snapshot.
// It changes nothing. Closing its Access's Loop cancels it.
//
// A huge snapshot takes too long to read through. So only its manifest and its suspect tables are
// looked for however long that takes. A suspicion is a hint, and such a table is searched like any other.
type Census struct {
	access   *record.Access
	deadline time.Duration          // for the other tables
	blamed   []state.TableID        // by the nodes
	found    map[state.TableID]bool // snapshots share most of their tables
}

// NewCensus returns a census of a's group, whose nodes have failed to read some tables. Of the
// rest, those that it has not read within a limit count as there.
func NewCensus(a *record.Access, limit time.Duration, blamed []state.TableID) *Census {
	return &Census{a, a.Loop.Now() + limit, blamed, map[state.TableID]bool{}}
}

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
			c.listSuspects(job, func(suspects []state.TableID) {
				isSuspect := func(t table) bool {
					return slices.ContainsFunc(suspects, func(id state.TableID) bool { return leadsTo(t.id, id) })
				}
				c.findEach(job, tables, isSuspect, end, func() {
					job.Loop.After(max(c.deadline-job.Loop.Now(), 0), func() { end(false) })
					c.findEach(job, tables, func(table) bool { return true }, end, func() { end(false) })
				})
			})
		})
	})
}

// censusWidth is the most tables that are looked for at a time. Together they are no more than a batch, unless there is only one.
const censusWidth = 16

// findEach looks for the tables that are wanted, in bundles too. It calls end if it fails to find one, and otherwise found.
func (c *Census) findEach(job *record.Access, tables []table, wanted func(table) bool, end func(gone bool), found func()) {
	var next func()
	sought, size := 0, 0
	seek := func(t table) {
		sought, size = sought+1, size+int(t.size)
		find(job, t.whole(), func(pieces []store.Item) {
			if sought, size = sought-1, size-int(t.size); !isBundle(t.id) {
				c.found[t.id] = true
			} else if b, err := openBundle(pieces[0], t.id); err == nil {
				tables = append(b.tables(), tables...)
			} else {
				end(lacks(err))
				return
			}
			next()
		}, end)
	}
	next = func() {
		for len(tables) > 0 && sought < censusWidth {
			t := tables[0]
			if sought > 0 && size+int(t.size) > store.MaxBatch {
				return
			}
			if tables = tables[1:]; !c.found[t.id] && wanted(t) {
				seek(t)
			}
		}
		if sought == 0 {
			found()
		}
	}
	next()
}

// listSuspects lists the tables that a node has blamed, or of which a store says that it has lost a piece.
func (c *Census) listSuspects(job *record.Access, done func([]state.TableID)) {
	//guard:table-that-node-missed-is-searched-however-long-that-takes []state.TableID{}
	suspects := slices.Clone(c.blamed)
	q, waiting := store.Query{From: []byte(store.LossPrefix), KeysOnly: true, MaxBytes: 1}, job.Group.Size()
	for _, n := range job.Group.Nodes() {
		job.TryRead(n, q, func(p store.Page, err error) {
			var lost []state.TableID
			for _, it := range p.Items {
				if key, ok := bytes.CutPrefix(it.Key, []byte(store.LossPrefix)); ok && err == nil {
					lost = append(lost, tableOf(key))
				}
			}
			if len(lost) > 1 {
				// One a store keeps the search short. It varies, so that none hides the rest for good.
				lost = lost[job.Loop.Rand().IntN(len(lost)):][:1]
			}
			suspects = append(suspects, lost...)
			if waiting--; waiting == 0 {
				done(suspects)
			}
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

// Size returns how many bytes a snapshot's tables take before they are compressed. It reads
// only the manifest and the bundles, and leaves out what those that it cannot read would list.
func Size(a *record.Access, root state.Root, done func(bytes int64)) {
	if root.LogIndex == 0 {
		done(0)
		return
	}
	var size int64
	job := a.Job()
	end := func(bool) {
		job.Loop.Close()
		done(size)
	}
	read := func(id state.TableID, found func(store.Item)) {
		find(job, span{table: id, to: int(id.Pieces)}, func(pieces []store.Item) { found(pieces[0]) }, end)
	}
	var count func(tables []table)
	count = func(tables []table) {
		for i, t := range tables {
			if size += int64(t.size); isBundle(t.id) {
				read(t.id, func(it store.Item) {
					if b, err := openBundle(it, t.id); err == nil {
						size += int64((&run{tables: b.tables()}).size())
					}
					count(tables[i+1:])
				})
				return
			}
		}
		end(false)
	}
	read(root.Manifest, func(head store.Item) {
		size += int64(len(head.Value))
		readManifest(head, read, func(m *manifest, err error) {
			if err != nil {
				end(false)
				return
			}
			count(slices.Collect(m.tables()))
		})
	})
}
