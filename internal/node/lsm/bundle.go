package lsm

import (
	"iter"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// A busy route's history has millions of volumes, too many for a manifest or a shelf to know.
// So once the list is long, a leader makes its volumes in series, each under a maker of its
// own. A later checkpoint moves a series' entries to a bundle, which is a table of one piece, and
// lists that in their place. The bundle's name says which volumes it covers.
//
// Two things hold in every partition:
//
//   - If it has a bundle, it has all the volumes that this covers. So a bundle is written after
//     them, and no volume is deleted while the shelf knows of a bundle that covers it.
//   - Each volume has its name, or a bundle that covers it. So the names go once the bundle
//     is there, which keeps listings short, and are put back before it is deleted.
//
// Any write may land again while its claim lasts. So a claim under which a series was bundled
// or unbundled deletes none of it. That is left to the next.

// bundleBit is set in a bundle's serial. The rest is how many of its maker's first tables it covers.
const bundleBit = 1 << 31

func isBundle(id state.TableID) bool { return id.Serial&bundleBit != 0 }

// covers reports whether b is a bundle, and id one of its volumes.
func covers(b, id state.TableID) bool {
	return isBundle(b) && b.Maker == id.Maker && id.Serial >= 1 && id.Serial <= b.Serial&^bundleBit
}

// A bundle lists the volumes of a series, in order.
type bundle struct{ volumes []volume }

func (b *bundle) weight() int { return 48 * cap(b.volumes) }

func (b *bundle) encode() []byte {
	var w codec.Writer
	writeVolumes(&w, b.volumes, state.TableID{})
	return w
}

func decodeBundle(plain []byte, id state.TableID) (*bundle, error) {
	r := codec.NewReader(plain)
	b := &bundle{readVolumes(&r, state.TableID{})}
	if n := len(b.volumes); n == 0 || n != seriesLength(b.volumes) || b.id() != id {
		r.Fail()
	}
	return b, r.Err()
}

func openBundle(it store.Item, id state.TableID) (*bundle, error) {
	plain, err := unpack(it)
	if err != nil {
		return nil, err
	}
	return decodeBundle(plain, id)
}

// id is the same whoever bundles these volumes, as are the bundle's contents.
func (b *bundle) id() state.TableID {
	return state.TableID{Maker: b.volumes[0].id.Maker, Serial: bundleBit | uint32(len(b.volumes)), Pieces: 1}
}

func (b *bundle) tables() (tables []table) {
	for _, v := range b.volumes {
		tables = append(tables, v.table())
	}
	return tables
}

// table returns a volume that the bundle covers, of whose name only the serial need be known.
func (b *bundle) table(id state.TableID) table { return b.volumes[id.Serial-1].table() }

// seriesLength returns how many of the first volumes are one maker's first tables.
func seriesLength(volumes []volume) (n int) {
	for n < len(volumes) && volumes[n].id.Maker == volumes[0].id.Maker && volumes[n].id.Serial == uint32(n+1) {
		n++
	}
	return n
}

// nameVolume returns a name that no table has had, for the next volume.
func (t *Tree) nameVolume(pieces int) state.TableID {
	if t.series.Serial == 0 && len(t.manifest.volumes) < t.limits.volumes/2 {
		return t.shelf.name(pieces)
	}
	if t.series.Serial == 0 || int(t.series.Serial) == t.limits.series {
		t.series = state.TableID{Maker: t.job.Loop.Rand().Uint64()}
	}
	t.series.Serial++
	t.series.Pieces = uint16(pieces)
	return t.series
}

// bundleOne shortens m's list of volumes, if that is too long, by its oldest series that has ended.
// That series must be in the last snapshot, and so on the shelf. It returns what is to be written.
func (t *Tree) bundleOne(m *manifest) []parcel {
	if len(m.volumes) <= t.limits.volumes || len(t.manifest.volumes) == 0 {
		return nil
	}
	stored := t.manifest.volumes[len(t.manifest.volumes)-1].last
	for i := range m.volumes {
		n := seriesLength(m.volumes[i:])
		if n < 2 {
			continue
		}
		b, end := bundle{m.volumes[i : i+n]}, m.volumes[i+n-1]
		if end.last >= stored {
			break
		}
		if id, plain := b.id(), b.encode(); !t.shelf.deleted[id] {
			entry := volume{id, end.last, end.at, len(plain)>>10 + 1}
			m.volumes = slices.Concat(m.volumes[:i], []volume{entry}, m.volumes[i+n:])
			return []parcel{pack(id, [][]byte{compress(plain)})}
		}
	}
	return nil
}

// bundles is the bundles that a shelf knows of, by maker.
type bundles map[uint64][]state.TableID

func (s *Shelf) bundles() bundles {
	all := bundles{}
	for id := range s.stock {
		if isBundle(id) {
			all[id.Maker] = append(all[id.Maker], id)
		}
	}
	return all
}

// cover reports whether a table has a bundle for which ok holds.
func (bs bundles) cover(id state.TableID, ok func(state.TableID) bool) bool {
	return slices.ContainsFunc(bs[id.Maker], func(b state.TableID) bool { return covers(b, id) && ok(b) })
}

// discard does with each table that no edition lists what may be done under this claim.
func (s *Shelf) discard(ids []state.TableID) {
	var (
		bs            = s.bundles()
		known         = func(state.TableID) bool { return true }
		kept          = func(b state.TableID) bool { return s.stock[b].present && s.stamped(b) }
		unnamed, dead []state.TableID
	)
	for _, id := range ids {
		switch {
		case bs.cover(id, kept):
			unnamed = append(unnamed, id)
		//guard:volume-stays-while-bundle-covers-it bs.cover(id, known) => false
		//guard:claim-that-has-bundled-or-unbundled-series-deletes-none-of-it s.held[id.Maker] && !s.deleted[id] => false
		case bs.cover(id, known), s.held[id.Maker] && !s.deleted[id]:
		case isBundle(id) && s.stock[id].present:
			s.unbundle(id)
		case isBundle(id):
			delete(s.stock, id) // it was never written, or unbundle is seeing to it
		default:
			dead = append(dead, id)
		}
	}
	s.unname(unnamed[:min(len(unnamed), tidyRuns*store.MaxOps)])
	s.delete(dead)
	if len(unnamed) > tidyRuns*store.MaxOps {
		s.nextScan = 0
	}
}

// unname forgets volumes whose bundle is on the shelf, and deletes their names. A listing
// finds those for which that fails.
func (s *Shelf) unname(ids []state.TableID) {
	for part := range slices.Chunk(ids, store.MaxOps) {
		var batch store.Batch
		for _, id := range part {
			s.held[id.Maker] = true
			delete(s.stock, id)
			batch.Deletes = append(batch.Deletes, nameKey(id))
		}
		s.access.TryWrite(batch, func(error) {})
	}
}

// unbundle gives a bundle's volumes their names back, and then deletes it. The next claim
// finds them to be garbage like any other, unless it needs them. One runs at a time.
func (s *Shelf) unbundle(id state.TableID) {
	if s.unbundling {
		return
	}
	s.unbundling, s.held[id.Maker], s.deleted[id] = true, true, true
	delete(s.stock, id)
	end := func() { s.unbundling, s.nextScan = false, 0 }
	(&search{
		access: s.access, span: s.whole(id), sources: slices.Concat([]group.Node{s.access.Self}, s.peers()),
		priority: record.Background, exhausted: end,
		found: func(pieces []store.Item) {
			b, err := openBundle(pieces[0], id)
			if err != nil {
				end()
				return
			}
			s.rename(b.volumes, func() {
				s.access.Write(store.Batch{Deletes: [][]byte{nameKey(id), pieceKey(id, 0)}}, end)
			})
		},
	}).start()
}

func (s *Shelf) rename(volumes []volume, done func()) {
	if len(volumes) == 0 {
		done()
		return
	}
	var batch store.Batch
	n := min(len(volumes), store.MaxOps)
	for _, v := range volumes[:n] {
		batch.Puts = append(batch.Puts, store.Item{Key: nameKey(v.id)})
	}
	s.access.Write(batch, func() { s.rename(volumes[n:], done) })
}

// volumesFrom yields the volumes that end at or after an index, each with the index
// before its first, or a guess at that. A miss ends it early.
func (x *Txn) volumesFrom(index uint64) iter.Seq2[uint64, volume] {
	return func(yield func(uint64, volume) bool) {
		m := x.tree.manifest
		entries := m.from(index)
		before := lastBefore(m.volumes, entries, m.trimmed)
		for i, entry := range entries {
			volumes := entries[i : i+1]
			if tb := entry.table(); isBundle(tb.id) {
				b, _ := x.piece(&tb, 0, 1).(*bundle)
				if b == nil {
					return
				}
				volumes = endingFrom(b.volumes, index)
				before = lastBefore(b.volumes, volumes, before)
			}
			for _, v := range volumes {
				if !yield(before, v) {
					return
				}
				before = v.last
			}
		}
	}
}

// TableBefore returns the last index of the history's tables before the one that would hold an index.
func (x *Txn) TableBefore(index uint64) uint64 {
	for before := range x.volumesFrom(index) {
		return before
	}
	return lastBefore(x.tree.manifest.volumes, nil, x.tree.manifest.trimmed)
}

// lastBefore returns where the volume before rest, which is the end of all, ends.
func lastBefore(all, rest []volume, none uint64) uint64 {
	if n := len(all) - len(rest); n > 0 {
		return all[n-1].last
	}
	return none
}
