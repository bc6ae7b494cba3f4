package dump

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

// byLetter has tables under t, a log under w, and values that change under any other letter.
func byLetter(_ string, key []byte) ([]byte, bool) {
	return map[byte][]byte{'t': key[:2], 'w': key[:1]}[key[0]], key[0] == 't'
}

// A follower takes one store's changes, again and again.
type follower struct {
	parts   [][]byte // newest first
	outline []byte
	boot    store.Boot
	copied  []string // the keys in the newest
}

func (f *follower) take(st store.Walker) {
	var part, outline bytes.Buffer
	golden.Must(WriteChanges(&part, st, bytes.NewReader(f.outline), f.boot, func(boot store.Boot) error { f.boot = boot; return nil }, func() {}))
	f.parts, f.copied = slices.Insert(f.parts, 0, part.Bytes()), nil
	golden.Must(Outline(&outline, bytes.NewReader(f.parts[0]), byLetter, lenient{&f.copied}))
	f.outline = outline.Bytes()
}

func merged(parts ...[]byte) ([]byte, error) {
	var readers []io.Reader
	for _, part := range parts {
		readers = append(readers, bytes.NewReader(part))
	}
	var all bytes.Buffer
	_, err := Merge(&all, readers...)
	return all.Bytes(), err
}

func putKeys(t *testing.T, st store.Store, value string, keys ...string) {
	for _, key := range keys {
		put(t, st, store.Bid{Partition: "p", Incarnation: 1, Token: 1}, store.Item{Key: []byte(key), Value: []byte(value)})
	}
}

func TestChangesAddUpToAFullDump(t *testing.T) {
	st, dice := open(t), rand.New(rand.NewPCG(1, 2))
	var f follower
	for round := range 150 {
		var b store.Batch
		for range dice.IntN(30) {
			key := []byte{"mttww"[dice.IntN(5)], byte(dice.IntN(4)), byte(dice.IntN(6))}
			if dice.IntN(3) == 0 {
				b.Deletes = append(b.Deletes, key)
			} else {
				b.Puts = append(b.Puts, store.Item{Key: key, Value: bytes.Repeat([]byte{byte(round)}, []int{0, 10, 9000}[dice.IntN(3)])})
			}
		}
		claim := golden.Must(st.Claim(t.Context(), store.Bid{Partition: fmt.Sprint("p", dice.IntN(1+round/25)), Incarnation: store.Incarnation(round + 1)}))
		if err := st.Write(t.Context(), claim, b); err != nil {
			t.Fatal(err)
		}
		if f.take(st); round%7 == 6 { // as pruning does
			i := dice.IntN(len(f.parts))
			j := i + 1 + dice.IntN(len(f.parts)-i)
			one, _ := merged(f.parts[i:j]...)
			f.parts = slices.Replace(f.parts, i, j, one)
		}
		want, summary := dumpOf(t, st, func() {})
		own, _ := Check(bytes.NewReader(f.parts[0]))
		if got, err := merged(f.parts...); err != nil || !bytes.Equal(got, want) || own.Items != summary.Items || own.Bytes != summary.Bytes {
			t.Fatalf("round %d: %d parts, of %+v, are not the full dump, of %+v: %v", round, len(f.parts), own, summary, err)
		}
	}
}

// twoParts returns a full dump, and the changes since.
func twoParts(t *testing.T) (f follower, full []byte) {
	st := open(t)
	putKeys(t, st, "old", "m0", "t1a", "t1b", "w1", "w2", "w3")
	putKeys(t, st, store.LostValue, "t2a")
	f.take(st)
	putKeys(t, st, "new", "t0a", "w4")
	f.take(st)
	full, _ = dumpOf(t, st, func() {})
	return f, full
}

func TestOnlyWhatMayHaveChangedIsCopiedAgain(t *testing.T) {
	f, _ := twoParts(t)
	if want := []string{"m0", "t0a", "t2a", "w3", "w4"}; !slices.Equal(f.copied, want) {
		t.Errorf("it has copied %q, want %q", f.copied, want)
	}
	if _, err := Load(t.Context(), bytes.NewReader(f.parts[0]), memstore.New()); err == nil {
		t.Error("the changes alone have been loaded")
	}
}

func TestFormatOfAPartialDump(t *testing.T) {
	f, full := twoParts(t)
	g := golden.Open(t, "parts")
	g.Pin("an outline", f.outline)
	if got, err := merged(g.Pin("the changes", f.parts[0]), g.Pin("their base", f.parts[1])); err != nil || !bytes.Equal(got, full) {
		t.Errorf("the samples do not add up: %v", err)
	}
}

// A shard that has gone back may have another value under a log's key, with the same size and checksum.
func TestALogIsCopiedAfreshAfterARestart(t *testing.T) {
	sealed := func(body string) string {
		return string(binary.LittleEndian.AppendUint32([]byte(body), store.Item{Value: []byte(body)}.Sketch().Sum))
	}
	st, f := open(t), follower{}
	putKeys(t, st, sealed("old"), "t1a", "w1", "w2")
	f.take(st)
	putKeys(t, st, sealed("new"), "w1")
	f.boot++
	if f.take(st); !slices.Equal(f.copied, []string{"w1", "w2"}) {
		t.Errorf("a restart has left %q to copy", f.copied)
	}
}

func TestDamageToAnyPartIsNoticed(t *testing.T) {
	f, _ := twoParts(t)
	for n, part := range f.parts {
		for i := range part {
			flipped := slices.Clone(part)
			flipped[i] ^= 1
			for _, bad := range [][]byte{flipped, part[:i]} {
				_, err := merged(slices.Replace(slices.Clone(f.parts), n, n+1, bad)...)
				if blamed, ok := errors.AsType[*PartError](err); !ok || blamed.Part != n {
					t.Fatalf("damage at byte %d of part %d gives %#v", i, n, err)
				}
			}
		}
	}
	if _, err := merged(f.parts[0], small(t)); !errors.Is(err, errOtherBase) {
		t.Errorf("another base gives %v", err)
	}
}

// lenient is a Judge that only lists the keys that it is shown.
type lenient struct{ keys *[]string }

func (lenient) Partition(string, store.Fence) {}
func (lenient) Span()                         {}
func (lenient) End() bool                     { return true }

func (l lenient) Item(it store.Item) bool {
	*l.keys = append(*l.keys, string(it.Key))
	return true
}
