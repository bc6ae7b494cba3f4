package lsm

// The behaviour of shelves and trees is tested through package rsm, which has
// a model to compare it with. These tests are of the formats.

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

func sampleKey(i int) []byte {
	return fmt.Appendf(AppendFamily(nil, 's', fmt.Sprint(i/5000)), "%06d", i)
}

func sampleTable(rows int) *draft {
	b := builder{limits: scaled(1), filtered: true}
	for i := range rows {
		b.add(row{sampleKey(i), []byte("value")[:i%5]}, false)
	}
	return b.finish(&Shelf{maker: 7})
}

func samplePlain(n int) []byte {
	plain, _ := unpack(sampleTable(20).parcel.pieces[n])
	return plain
}

var sampleManifest = &manifest{
	Progress: Progress{LogIndex: 9, Term: 2, Index: 30, At: 1_800_000_000_000, Version: 3},
	trimmed:  4,
	runs: []run{{level: 1, role: input, floor: []byte("b"), tables: []table{
		{id: state.TableID{Maker: 7, Serial: 5, Pieces: 2}, first: []byte("a"), last: []byte("c"), size: 100, largest: 60, dead: 10},
		{id: state.TableID{Maker: 8, Serial: 1, Pieces: 33}, first: []byte("d"), last: []byte("e"), size: 200, largest: 200},
	}}},
	volumes: []volume{{state.TableID{Maker: 7, Serial: 2, Pieces: 2}, 10, 500, 1}, {state.TableID{Maker: 7, Serial: 4, Pieces: 3}, 30, 900, 40}},
}

func TestAFilterKnowsItsKeysAndFewOthers(t *testing.T) {
	for _, rows := range []int{1, 2, 3, 100, 20_000} {
		d := sampleTable(rows)
		p, err := decodePiece(0, d.parcel.pieces[0], d.id)
		if err != nil {
			t.Fatal(err)
		}
		x, wrong := p.(*index), 0
		for i := range 200_000 {
			switch held := x.mayHold(hashKey(sampleKey(i))); {
			case i < rows && !held:
				t.Fatalf("key %d of %d is denied", i, rows)
			case i >= rows && held:
				wrong++
			}
		}
		if wrong > 20 {
			t.Errorf("a filter of %d keys admits %d others in 200,000", rows, wrong)
		}
	}
}

func TestACompactBlockIsSmallerAndHasTheSameRows(t *testing.T) {
	key := func(i int) []byte { return fmt.Appendf(AppendFamily(nil, 's', "morning-sailing"), "b%d", i) }
	b := builder{limits: scaled(1)}
	for i := 200; i < 300; i += 2 {
		b.add(row{key(i), [][]byte{nil, {}, []byte("value")}[i%3]}, false)
	}
	whole := &block{plain: b.plain, starts: b.starts}
	compact := whole.compact()
	if len(compact.plain) > len(whole.plain)/2 {
		t.Errorf("%d bytes became %d", len(whole.plain), len(compact.plain))
	}
	for i, start := range whole.starts {
		if got, want := compact.rowAt(compact.starts[i]), whole.rowAt(start); !reflect.DeepEqual(got, want) {
			t.Errorf("%q became %q", want, got)
		}
	}
	for i := range 400 {
		for _, k := range [][]byte{key(i), key(i)[:i%len(key(i))], {byte(i)}} {
			got, found := compact.find(k)
			if want, there := whole.find(k); got != want || found != there {
				t.Fatalf("%q is at %d, %v, and was at %d, %v", k, got, found, want, there)
			}
		}
	}
}

func TestAPieceOpensOnlyIntactAndUnderItsOwnKey(t *testing.T) {
	d := sampleTable(20)
	it := d.parcel.pieces[1]
	if _, err := unpack(store.Item{Key: pieceKey(d.id, 2), Value: it.Value}); err == nil {
		t.Error("it opened under another key")
	}
	for bit := range 8 * len(it.Value) {
		it.Value[bit/8] ^= 1 << (bit % 8)
		if _, err := unpack(it); err == nil {
			t.Fatalf("it opened with bit %d flipped", bit)
		}
		it.Value[bit/8] ^= 1 << (bit % 8)
	}
}

func TestAManifestReadsBack(t *testing.T) {
	if m, err := decodeManifest(sampleManifest.encode()); err != nil || !reflect.DeepEqual(m, sampleManifest) {
		t.Errorf("got %+v, %v", m, err)
	}
}

func TestTheCacheDropsTheLeastRecentlyUsed(t *testing.T) {
	c := NewCache(3 * (entryOverhead + 100))
	for n := range 4 {
		c.get(pieceID{n: 0})
		c.peek(pieceID{n: 1})
		c.put(pieceID{n: n}, &block{plain: make([]byte, 100)})
	}
	for n, want := range []bool{true, false, true, true} {
		if got := c.peek(pieceID{n: n}) != nil; got != want {
			t.Errorf("piece %d cached: %v", n, got)
		}
	}
}

func TestAFloodOfColdBlocksDoesNotEmptyTheCache(t *testing.T) {
	c := NewCache(10 * (entryOverhead + 100))
	for n := range 100 {
		c.put(pieceID{n: n}, &block{plain: make([]byte, 100)})
		if n < 5 {
			c.get(pieceID{n: n})
		}
	}
	for n := range 100 {
		if cached := c.peek(pieceID{n: n}) != nil; cached != (n < 5 || n >= 95) {
			t.Errorf("piece %d cached: %v", n, cached)
		}
	}
}

func TestNoBlockPushesOutAnIndex(t *testing.T) {
	c := NewCache(10 * (entryOverhead + 100))
	c.put(pieceID{}, &index{})
	for n := 1; n < 100; n++ {
		c.put(pieceID{n: n}, &block{plain: make([]byte, 100)})
		c.get(pieceID{n: n})
	}
	if c.peek(pieceID{}) == nil {
		t.Error("the index is gone")
	}
}

func FuzzManifest(f *testing.F) {
	f.Add(sampleManifest.encode())
	f.Add(markedManifest().encode())
	f.Fuzz(func(t *testing.T, plain []byte) {
		m, err := decodeManifest(plain)
		if err != nil {
			return
		}
		if again, err := decodeManifest(m.encode()); err != nil || !reflect.DeepEqual(again, m) {
			t.Errorf("%+v came back as %+v, %v", m, again, err)
		}
	})
}

func FuzzIndex(f *testing.F) {
	f.Add(samplePlain(0), uint8(1), uint64(1))
	f.Fuzz(func(t *testing.T, plain []byte, blocks uint8, hash uint64) {
		if x, err := decodeIndex(plain, int(blocks)); err == nil {
			x.mayHold(hash)
			x.find(plain)
			x.share(plain)
		}
	})
}

func FuzzBlock(f *testing.F) {
	f.Add(samplePlain(1))
	f.Fuzz(func(t *testing.T, plain []byte) {
		if b, err := decodeBlock(plain); err == nil {
			b.find(sampleKey(3))
			for _, start := range b.starts {
				familyOf(b.rowAt(start).key)
			}
		}
	})
}

// FuzzPiece seals its input, to get past the checksum.
func FuzzPiece(f *testing.F) {
	f.Add(compress(samplePlain(1)))
	f.Fuzz(func(t *testing.T, body []byte) {
		r := codec.NewReader(body)
		state.DecodeRoot(&r)
		parseName(codec.Seal(body[:len(body):len(body)], version, nil))
		_, _ = unpack(pack(state.TableID{}, [][]byte{body[:len(body):len(body)]}).pieces[0])
	})
}
