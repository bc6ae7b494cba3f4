package lsm

import (
	"bytes"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// Bugs XG4 and XA4.
func TestAnAuditMissesNoPiece(t *testing.T) {
	b := bundle{[]volume{{id: state.TableID{Maker: 9, Serial: 1, Pieces: 2}, last: 10}, {id: state.TableID{Maker: 9, Serial: 2, Pieces: 3}, last: 20}}}
	m := manifest{Progress: Progress{LogIndex: 5}, runs: []run{{tables: []table{{id: pinnedID}}}}, volumes: []volume{{id: b.id(), last: 20}}}
	shelf := &Shelf{maker: 8, limits: limits{part: 30}}
	root := state.Root{LogIndex: 5, Manifest: shelf.name(1)}
	parcels := append(m.pack(root.Manifest, shelf), pack(b.id(), [][]byte{compress(b.encode())}))
	for _, table := range append(b.tables(), m.runs[0].tables...) {
		var pieces [][]byte
		for range table.id.Pieces {
			pieces = append(pieces, compress([]byte("rows")))
		}
		parcels = append(parcels, pack(table.id, pieces))
	}
	var names, pieces []store.Item
	for _, p := range parcels {
		if pieces = append(pieces, p.pieces...); !covers(b.id(), p.id) {
			names = append(names, store.Item{Key: nameKey(p.id)})
		}
	}
	expect := func(what string, pieces []store.Item, spoilt, lacks [][]byte) {
		t.Helper()
		a := NewAudit()
		for _, it := range slices.Concat(names, pieces) {
			a.Add(it)
		}
		if !slices.EqualFunc(a.Spoilt(), spoilt, bytes.Equal) || !slices.EqualFunc(a.Lacks(root), lacks, bytes.Equal) {
			t.Errorf("with %s (%x), it finds %x spoilt and lacks %x", what, lacks, a.Spoilt(), a.Lacks(root))
		}
	}
	expect("a piece of no table", append(slices.Clone(pieces), store.Item{Key: pieceKey(state.TableID{Maker: 1}, 1)}), nil, nil)
	for i, it := range pieces {
		key, changed := [][]byte{it.Key}, slices.Clone(pieces)
		changed[i].Value = append([]byte{^it.Value[0]}, it.Value[1:]...)
		expect("a spoilt piece", changed, key, key)
		expect("a missing piece", slices.Delete(changed, i, i+1), nil, key)
	}
}
