package bucket

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/storetest"
)

// The sample has a row for each object: a shard that has been taken over once, and a note beside it.
func TestFormatOfTheObjects(t *testing.T) {
	g := golden.Open(t, "objects")
	g.Cover(deletion, inline, reference)
	at, fence := location{objectID{1, 2}, 3, 400, 0xc1c2c3c4}, store.Fence{Incarnation: 9, Token: 0xa1a2a3a4a5a6a7a8}
	var records codec.Writer
	writeFence(&records, "p", fence)
	writeEntries(&records, "p", []entry{{key: []byte("a"), kind: deletion}, {key: []byte("b"), kind: inline, value: []byte("small")}, {key: []byte("c"), kind: reference, at: at}})
	g.Pin("slot", slot{mark{5, 600}, records}.encode(0xb1, slotName(7, 8)))
	g.Pin("head", head{0xb1, 2, 0xd1, 7, at, 6, mark{5, 600}}.encode())
	g.Pin("root", encodeRoot([]frozen{{"p", fence, index{{stored: &storedPage{at: at}}}}}))

	z := usualSizes
	z.bulk = len(bulky)
	sample := g.Recall("objects", func() (sample []byte) {
		synctest.Test(t, func(t *testing.T) {
			f := newFake(1)
			_, s := f.open(t, z)
			check(t, s.Write(t.Context(), mustClaim(t, s, "tables", 1), put("older", bulky)))
			_, s = f.open(t, z)
			storetest.WriteSample(t, s)
			check(t, s.Write(t.Context(), mustClaim(t, s, "tables", 2), put("newer", bulky)))
			time.Sleep(time.Second)
			storetest.WriteSample(t, note{s.folder})
			var objects golden.Table
			for _, name := range f.names("") {
				objects.Add(name, f.objects[name])
			}
			sample = objects.Bytes()
		})
		return sample
	})
	synctest.Test(t, func(t *testing.T) {
		f := newFake(2)
		for _, row := range golden.ParseTable(sample) {
			f.objects[row[0]] = []byte(row[1])
		}
		_, s := f.open(t, z)
		for _, st := range []store.Store{s, note{s.folder}} {
			storetest.CheckSample(t, st)
		}
		if valueOf(t, s, "tables", "older") != bulky || valueOf(t, s, "tables", "newer") != bulky {
			t.Error("a bulky value does not read back")
		}
	})
}
