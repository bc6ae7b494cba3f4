package lsm

import (
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

func TestATableOfAnyRowsFitsOneWrite(t *testing.T) {
	noise := make([]byte, 4<<20)
	rand.NewChaCha8([32]byte{}).Read(noise)
	numbered := func(i int) []byte { return binary.BigEndian.AppendUint32([]byte{4}, uint32(i)) }
	for name, rowAt := range map[string]func(i int) row{
		"tiny families": func(i int) row { return row{append(numbered(i), 0), nil} },
		"longest keys":  func(i int) row { return row{append(numbered(i), noise[i*MaxKey:][:MaxKey-5]...), nil} },
		"largest values": func(i int) row {
			return row{append(numbered(i), 0), noise[i*MaxValue:][:MaxValue]}
		},
	} {
		b := builder{limits: scaled(1), filtered: true}
		for i := 0; !b.full(); i++ {
			b.add(rowAt(i), false)
		}
		d := b.finish(&Shelf{})
		if !validID(d.id) || d.parcel.size() > store.MaxBatch/2 {
			t.Errorf("%s: %d pieces of %d bytes", name, d.id.Pieces, d.parcel.size())
		}
		if weight := d.index.weight(); weight > d.size {
			t.Errorf("%s: the index takes %d bytes of memory, and the table has %d", name, weight, d.size)
		}
		for n, it := range d.parcel.pieces {
			if _, err := decodePiece(n, it, d.id); err != nil {
				t.Errorf("%s: piece %d: %v", name, n, err)
			}
		}
	}
}

// This manifest is too large for one write, and for one piece to unpack to.
func TestAManifestOfAnySizeIsStoredAndReadBack(t *testing.T) {
	s, random := &Shelf{limits: scaled(1)}, rand.NewChaCha8([32]byte{})
	m := &manifest{runs: make([]run, 1)}
	for range 2 * maxPlain / MaxKey / 3 {
		key := make([]byte, MaxKey)
		random.Read(key)
		m.runs[0].tables = append(m.runs[0].tables, table{id: s.name(2), first: key, last: key})
	}
	const volumes = 300_000
	for i := range volumes {
		m.volumes = append(m.volumes, volume{id: s.name(2), last: uint64(i)})
	}
	root, items := state.Root{LogIndex: 1, Manifest: s.name(1)}, map[string][]byte{}
	for _, p := range m.pack(root.Manifest, s) {
		if p.size() > store.MaxBatch/2 {
			t.Errorf("a part takes %d bytes", p.size())
		}
		items[string(p.pieces[0].Key)] = p.pieces[0].Value
	}
	keys, err := Keys(root, func(key []byte) []byte { return items[string(key)] })
	if want := len(items) + 2*len(m.runs[0].tables) + 2*volumes; err != nil || len(keys) != want {
		t.Errorf("it names %d pieces of %d: %v", len(keys), want, err)
	}
}

// Bundles cannot shorten a list in which each volume is another leader's.
func TestNoLengthOfItsListTrimsAHistory(t *testing.T) {
	m := &manifest{}
	for i := range 1_000_000 {
		m.volumes = append(m.volumes, volume{last: uint64(i + 1), at: int64(i)})
	}
	if expired := m.expired(3); len(expired) != 3 {
		t.Errorf("%d volumes are given up, and 3 are old", len(expired))
	}
}

// A route that takes 2,000 writes of 1 KB a second makes five volumes in each.
func TestABusyRouteKeepsItsHistoryForTheWholeRetention(t *testing.T) {
	const perSecond, retention = 5, 168 * time.Hour
	tree := &Tree{cfg: TreeConfig{Retention: retention}, manifest: &manifest{}}
	tree.now = retention.Milliseconds()
	for i := range int64(perSecond * 9 * time.Hour / time.Second) {
		tree.now += 1000 / perSecond
		tree.manifest.volumes = append(tree.manifest.volumes, volume{last: uint64(i + 1), at: tree.now})
	}
	if expired := tree.manifest.expired(tree.horizon()); len(expired) > 0 {
		age := time.Duration(tree.now-expired[len(expired)-1].at) * time.Millisecond
		t.Errorf("the history is given up early, after %v of %v", age, retention)
	}
}

// The same route for a day, which is more volumes than a manifest should list.
func TestBundlesKeepTheListOfALongHistoryShort(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	const perSecond, retention = 5, 168 * time.Hour
	access := &record.Access{Loop: loop.New(1)}
	tree := Open(TreeConfig{Shelf: NewShelf(Config{Record: access}, state.Root{}), Retention: retention}, state.Root{})
	tree.now = retention.Milliseconds()
	var made uint64
	for range 24 * time.Hour / (100 * time.Second) { // 500 flushes at a time, to be quick
		m := tree.manifest.clone()
		for range 100 * perSecond {
			made, tree.now = made+1, tree.now+1000/perSecond
			m.volumes = append(m.volumes, volume{tree.nameVolume(2), made, tree.now, 1})
		}
		tree.bundleOne(m)
		tree.manifest = m
		if expired := m.expired(tree.horizon()); len(expired) > 0 || len(m.volumes) > bundleFrom {
			t.Fatalf("of %d volumes, the manifest lists %d, and gives up %d", made, len(m.volumes), len(expired))
		}
	}
}

// An earlier version would delete the volumes that only a bundle lists.
func TestOnlyAManifestWithBundlesIsClosedToEarlierVersions(t *testing.T) {
	s := &Shelf{limits: scaled(1)}
	for id, want := range map[state.TableID]error{{Serial: 2, Pieces: 1}: nil, {Serial: bundleBit | 2, Pieces: 1}: codec.ErrVersion} {
		head := (&manifest{volumes: []volume{{id: id}}}).pack(s.name(1), s)[0].pieces[0]
		if _, err := codec.Open(head.Value, version, head.Key); !errors.Is(err, want) {
			t.Errorf("with table %v: %v", id, err)
		}
	}
}

func TestNamesDoNotRepeatWhenSerialsRunOut(t *testing.T) {
	s := NewShelf(Config{Record: &record.Access{Loop: loop.New(1)}}, state.Root{})
	first := s.name(1)
	s.serial = math.MaxUint32
	for range 2 {
		if s.name(1) == first {
			t.Error("the first name was given again")
		}
	}
}

func TestAShelfDoesNotRememberDeletedTablesForEver(t *testing.T) {
	reclaimed := false
	s := NewShelf(Config{Record: &record.Access{Loop: loop.New(1)}, Reclaim: func() { reclaimed = true }}, state.Root{})
	for range maxDeleted {
		s.deleted[s.name(1)] = true
	}
	s.Tidy()
	if !reclaimed {
		t.Error("the node was not told to claim again")
	}
}
