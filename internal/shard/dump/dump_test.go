package dump

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/diskstore"
	"github.com/ferrybook/mayfly/store/memstore"
)

func open(t testing.TB) *diskstore.Store {
	st, err := diskstore.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { st.Close() })
	return st
}

// put claims a partition, and writes each item by itself.
func put(t testing.TB, st store.Store, bid store.Bid, items ...store.Item) {
	claim, err := st.Claim(t.Context(), bid)
	for _, it := range items {
		err = errors.Join(err, st.Write(t.Context(), claim, store.Batch{Puts: []store.Item{it}}))
	}
	if err != nil {
		t.Fatal(err)
	}
}

func dumpOf(t testing.TB, st store.Walker, begun func()) ([]byte, Summary) {
	var out bytes.Buffer
	summary, err := Write(&out, st, func(store.Boot) error { begun(); return nil })
	if err != nil {
		t.Fatal(err)
	}
	return out.Bytes(), summary
}

func small(t testing.TB) []byte {
	st := open(t)
	put(t, st, store.Bid{Partition: "b", Incarnation: 1, Token: 2})
	put(t, st, store.Bid{Partition: "a", Incarnation: 300, Token: 7}, store.Item{Key: []byte("k"), Value: []byte("v")})
	data, _ := dumpOf(t, st, func() {})
	return data
}

func TestADumpShowsOneMomentAndLoadsBack(t *testing.T) {
	st := open(t)
	var many []store.Item
	for i := range 2*store.MaxOps + 1 {
		many = append(many, store.Item{Key: fmt.Append(nil, "key", i), Value: fmt.Append(nil, i)})
	}
	largest := func(key string) store.Item {
		return store.Item{Key: []byte(key), Value: make([]byte, store.MaxBatch-1)}
	}
	put(t, st, store.Bid{Partition: "route/1", Incarnation: 9, Token: 4}, many...)
	put(t, st, store.Bid{Partition: "route/10", Incarnation: 1}, largest("x"), largest("y"), store.Item{Key: []byte("z")})
	put(t, st, store.Bid{Partition: "only claimed", Incarnation: 5})

	data, written := dumpOf(t, st, func() {
		put(t, st, store.Bid{Partition: "route/1", Incarnation: 10}, store.Item{Key: []byte("later")})
		put(t, st, store.Bid{Partition: "later", Incarnation: 1})
	})
	if written.Partitions != 3 || written.Items != int64(len(many))+3 {
		t.Errorf("the dump has %+v", written)
	}
	restored := open(t)
	loaded, err := Load(t.Context(), bytes.NewReader(data), restored)
	if err != nil || loaded != written {
		t.Fatalf("wrote %+v, and loaded %+v, %v", written, loaded, err)
	}
	if again, _ := dumpOf(t, restored, func() {}); !bytes.Equal(again, data) {
		t.Error("the restored store gives another dump")
	}
	page, err := restored.Read(t.Context(), store.Key("route/1", []byte("key7")))
	if err != nil || page.Incarnation != 9 || len(page.Items) != 1 || string(page.Items[0].Value) != "7" {
		t.Errorf("read %+v, %v", page, err)
	}
}

func TestAnyDamageIsNoticed(t *testing.T) {
	data := small(t)
	damaged := [][]byte{append(slices.Clone(data), 0)}
	for i := range data {
		flipped := slices.Clone(data)
		flipped[i] ^= 1 << (i % 8)
		damaged = append(damaged, flipped, data[:i])
	}
	for _, d := range damaged {
		if _, err := Check(bytes.NewReader(d)); err == nil {
			t.Errorf("%x passes", d)
		}
	}
}

func TestADumpEndsWhenItsReaderOrItsStoreDoes(t *testing.T) {
	st := open(t)
	put(t, st, store.Bid{Partition: "p", Incarnation: 1}, store.Item{Key: []byte("k"), Value: make([]byte, 1<<20)})
	reader, writer := io.Pipe()
	reader.Close()
	if _, err := Write(writer, st, func(store.Boot) error { return nil }); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("without a reader: %v", err)
	}

	closing, err := diskstore.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	put(t, closing, store.Bid{Partition: "p", Incarnation: 1}, store.Item{Key: []byte("k")})
	closed := make(chan error)
	_, err = Write(io.Discard, closing, func(store.Boot) error {
		go func() { closed <- closing.Close() }()
		<-closing.Stopped()
		return nil
	})
	if closeErr := <-closed; err == nil || closeErr != nil {
		t.Errorf("the dump got %v, and Close %v", err, closeErr)
	}
}

func FuzzLoad(f *testing.F) {
	f.Add(small(f))
	f.Fuzz(func(t *testing.T, data []byte) { Load(t.Context(), bytes.NewReader(data), memstore.New()) })
}
