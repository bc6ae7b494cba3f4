package lsm

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
)

var pinnedID = state.TableID{Maker: 0xa1a2a3a4a5a6a7a8, Serial: 500, Pieces: 3}

func pinnedManifest() *manifest {
	return &manifest{
		Progress: Progress{LogIndex: 900, Term: 12, Index: 3000, At: 1_800_000_000_000, Version: 6},
		trimmed:  40,
		runs: []run{
			{level: 2, role: settled, tables: []table{{id: pinnedID, first: []byte("a"), last: []byte("z"), size: 9000, largest: 700, dead: 50}}},
			{level: 1, role: output, tables: []table{{id: state.TableID{Maker: 8, Serial: 21, Pieces: 2}, first: []byte("a"), last: []byte("b"), size: 100, largest: 60}}},
			{level: 0, role: input, floor: []byte("c"), tables: []table{{id: state.TableID{Maker: 8, Serial: 17, Pieces: 33}, first: []byte("b"), last: []byte("e"), size: 200, largest: 70}}},
		},
		volumes: []volume{{id: state.TableID{Maker: 8, Serial: 18, Pieces: 2}, last: 1000, at: 5000, kilobytes: 4}, {id: state.TableID{Maker: 9, Serial: 4, Pieces: 3}, last: 3000, at: 9000, kilobytes: 40}},
	}
}

func markedManifest() *manifest {
	m := pinnedManifest()
	m.Timer, m.Expiring = 1_800_000_005_000, Expiring{Count: 70, Made: 1_799_999_999_000, Until: 1_800_000_060_000}
	m.runs[0].tables[0].cuts = cuts{{"b", "d"}, {"k", "z\x00"}}
	return m
}

// The bytes of a piece before they are compressed.
func TestFormatOfPlainBytes(t *testing.T) {
	g := golden.Open(t, "plain")
	golden.Format[[]row]{
		Encode: func(rows []row) []byte {
			var w codec.Writer
			for _, r := range rows {
				appendRow(&w, r)
			}
			return w
		},
		Decode: func(sample []byte) (rows []row, err error) {
			b, err := decodeBlock(sample)
			for _, start := range b.starts {
				rows = append(rows, b.rowAt(start))
			}
			return rows, err
		},
	}.Pin(g, "a block", []row{{[]byte("deleted"), nil}, {[]byte("empty"), []byte{}}, {[]byte("key"), []byte("value")}})

	indexes := golden.Format[*index]{Encode: (*index).encode, Decode: func(sample []byte) (*index, error) { return decodeIndex(sample, 2) }}
	lasts := [][]byte{[]byte("m"), []byte("z")}
	indexes.Pin(g, "an index", &index{
		lasts: lasts, small: 200, shares: []share{{[]byte("\x02sa"), 9000}},
		filter: filter{seed: 3, segment: 2, cells: []uint16{0x0102, 3, 4, 5, 6, 0xfffe}},
	})
	indexes.Pin(g, "an index with no filter", &index{lasts: lasts})

	g.Unwritten("lsm.manifest.parts", "lsm.manifest.stored", "lsm.table.history", "lsm.table.hidden", "lsm.table.measured")
	manifests := golden.Format[*manifest]{Encode: (*manifest).encode, Decode: decodeManifest}
	manifests.Pin(g, "a manifest", pinnedManifest())
	extended := pinnedManifest()
	extended.buried, extended.Timeline = 2000, state.Timeline{
		Anchor: state.Anchor{Boot: 0xc1c2c3c4c5c6c7c9, Uptime: 70_000, Time: 9000}, Leaps: []state.ClockLeap{{From: 1000, To: 8000}}, Skipped: 7500, Awaited: 12_000,
	}
	manifests.Pin(g, "a manifest with a timeline", extended)
	extended.Timeline.Leaps[0].Until = 11_000
	manifests.Pin(g, "a manifest with a leap while deadlines were pending", extended)
	extended.Timeline.Leaps[0].Until = 0
	extended.Timeline.Anchor.Doubted = true
	manifests.Pin(g, "a manifest whose time is in doubt", extended)
	extended.Timeline.Inherited = state.Inherited{At: 900, Until: 10_000}
	manifests.Pin(g, "a manifest with inherited deadlines", extended)
	manifests.Pin(g, "a manifest with cuts, a timer and receipts that expire", markedManifest())
	corresponding := pinnedManifest()
	corresponding.Outbox = Outbox{Peers: true, Era: 1 << 50, Own: 1 << 49, Rows: 3, First: 2900, Alarms: 2, Alarm: "broken journeys"}
	manifests.Pin(g, "a manifest with an outbox", corresponding)
	corresponding.Past = Past{Versions: []PastVersion{{1, 70}, {3, 2800}}, Diverged: 2950}
	manifests.Pin(g, "a manifest with earlier versions and a divergence", corresponding)
	erasing := markedManifest()
	erasing.deleted, erasing.erasing = 1_799_999_990_000, true
	manifests.Pin(g, "a manifest with rows to erase", erasing)
	erasing.orphaned = 2500
	manifests.Pin(g, "a manifest with shared families to sweep", erasing)
	many := pinnedManifest()
	for _, r := range many.runs {
		for _, c := range "123456" {
			r.tables[0].cuts = append(r.tables[0].cuts, cut{"b" + string(c), "b" + string(c) + "z"})
		}
	}
	manifests.Pin(g, "a manifest whose cuts have numbered bounds", many)

	series := &bundle{[]volume{{state.TableID{Maker: 8, Serial: 1, Pieces: 2}, 1000, 5000, 4}, {state.TableID{Maker: 8, Serial: 2, Pieces: 3}, 3000, 9000, 40}}}
	name := state.TableID{Maker: 8, Serial: 0x8000_0002, Pieces: 1}
	golden.Format[*bundle]{Encode: (*bundle).encode, Decode: func(sample []byte) (*bundle, error) { return decodeBundle(sample, name) }}.Pin(g, "a bundle", series)
}

func TestFormatOfKeysAndHashes(t *testing.T) {
	g := golden.Open(t, "keys")
	golden.Format[state.TableID]{Encode: nameKey, Decode: func(sample []byte) (state.TableID, error) {
		if id, ok := parseName(sample); ok {
			return id, nil
		}
		return state.TableID{}, codec.ErrDamaged
	}}.Pin(g, "a table's name", pinnedID)

	var keys golden.Table
	family := AppendFamily(nil, 's', "morning")
	keys.Add("piece 2", pieceKey(pinnedID, 2))
	keys.Add("family", family)
	keys.Add("family of a key", familyOf(append(bytes.Clone(family), "key"...)))
	keys.Add("tombstone", appendTombstone(nil, family))
	keys.Add("row of history", indexKey(3000))
	g.Pin("keys", keys.Bytes())

	var picks golden.Table
	for _, key := range []string{"", "a", "\x08smorningkb17", strings.Repeat("long", 20)} {
		for _, f := range []filter{{0, 4, make([]uint16, 12)}, {255, 1024, make([]uint16, 25*1024)}} {
			hash := hashKey([]byte(key))
			a, b, c := f.pick(hash)
			picks.Add(key, hash, f.seed, f.segment, len(f.cells), a, b, c)
		}
	}
	g.Pin("a key, its hash; a filter's seed, segment and cells; the cells picked", picks.Bytes())
}

func dumpParcels(parcels ...parcel) []byte {
	var items golden.Table
	for _, p := range parcels {
		for _, it := range p.pieces {
			items.Add(it.Key, it.Value)
		}
	}
	return items.Bytes()
}

// pieceIn returns one piece of a sample that dumpParcels made.
func pieceIn(sample []byte, id state.TableID, n int) store.Item {
	for _, row := range golden.ParseTable(sample) {
		if row[0] == string(pieceKey(id, n)) {
			return store.Item{Key: []byte(row[0]), Value: []byte(row[1])}
		}
	}
	return store.Item{}
}

// A better compressor, or a better search for a filter, may write other bytes for the
// same rows. So whole pieces are only read, but their wrapping is pinned both ways.
func TestFormatOfPieces(t *testing.T) {
	g := golden.Open(t, "pieces")
	const literal = "\x05\x10plain" // a length, and a run of five literal bytes
	sealed := g.Pin("a piece", dumpParcels(pack(pinnedID, [][]byte{[]byte(literal)})))
	if plain, err := unpack(pieceIn(sealed, pinnedID, 0)); err != nil || string(plain) != "plain" {
		t.Errorf("the piece is read as %q, %v", plain, err)
	}

	sealed = g.Pin("the head of a manifest that lists bundles", dumpParcels(packAs(bundledVersion, pinnedID, [][]byte{[]byte(literal)})))
	if plain, err := unpack(pieceIn(sealed, pinnedID, 0)); err != nil || string(plain) != "plain" {
		t.Errorf("the head is read as %q, %v", plain, err)
	}

	sealed = g.Pin("the head of a manifest with cuts", dumpParcels(packAs(markedVersion, pinnedID, [][]byte{[]byte(literal)})))
	if plain, err := unpack(pieceIn(sealed, pinnedID, 0)); err != nil || string(plain) != "plain" {
		t.Errorf("the head is read as %q, %v", plain, err)
	}

	const rows = 150
	id := state.TableID{Maker: 7, Serial: 1, Pieces: 2}
	table := g.Recall("a table", func() []byte { return dumpParcels(sampleTable(rows).parcel) })
	first, badIndex := decodePiece(0, pieceIn(table, id, 0), id)
	second, badBlock := decodePiece(1, pieceIn(table, id, 1), id)
	if err := errors.Join(badIndex, badBlock); err != nil {
		t.Fatal(err)
	}
	x, b := first.(*index), second.(*block)
	for i := range 2 * rows {
		key, stored := sampleKey(i), i < rows
		place, found := b.find(key)
		if found != stored || x.mayHold(hashKey(key)) != stored || stored && string(b.rowAt(b.starts[place]).value) != "value"[:i%5] {
			t.Fatalf("the table is wrong about key %d of %d", i, rows)
		}
	}
	if x.share(familyOf(sampleKey(0))) == 0 {
		t.Error("the table denies its family")
	}

	head := state.TableID{Maker: 7, Serial: 99, Pieces: 1}
	for _, c := range []struct {
		name string
		part int
	}{{"a whole manifest", 1000}, {"a manifest in parts", 50}} {
		packed := func(m *manifest) []parcel { return m.pack(head, &Shelf{maker: 7, limits: limits{part: c.part}}) }
		golden.Format[*manifest]{
			Encode: func(m *manifest) []byte { return dumpParcels(packed(m.clone())...) },
			Decode: func(sample []byte) (m *manifest, err error) {
				read := func(id state.TableID, found func(store.Item)) { found(pieceIn(sample, id, 0)) }
				readManifest(pieceIn(sample, head, 0), read, func(found *manifest, cause error) { m, err = found, cause })
				if err != nil {
					return nil, err
				}
				return m.clone(), nil
			},
		}.Reads(g, c.name, pinnedManifest())
		g.Pin("the plain head of "+c.name, golden.Must(unpack(pieceIn(dumpParcels(packed(pinnedManifest())...), head, 0))))
	}
}
