package worker

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/store"
)

// A recorder is a store that answers only when told, and lists its calls by their partitions.
type recorder struct {
	store.Shards
	calls  []string
	writes []func([]error)
	reads  []func([]store.Result)
}

func (r *recorder) Write(_ int, c store.Claim, _ store.Batch, _ func(error)) {
	r.calls = append(r.calls, "write "+c.Partition+" alone")
}

func (r *recorder) Read(_ int, q store.Query, _ func(store.Page, error)) {
	r.calls = append(r.calls, "read "+q.Partition+" alone")
}

func (r *recorder) MultiWrite(shard int, writes []store.Write, done func([]error)) {
	call := fmt.Sprint("write ", shard, ":")
	for _, w := range writes {
		call += w.Claim.Partition
	}
	r.calls, r.writes = append(r.calls, call), append(r.writes, done)
}

func (r *recorder) MultiRead(shard int, queries []store.Query, done func([]store.Result)) {
	call := fmt.Sprint("read ", shard, ":")
	for _, q := range queries {
		call += q.Partition
	}
	r.calls, r.reads = append(r.calls, call), append(r.reads, done)
}

func (r *recorder) expect(t *testing.T, calls ...string) {
	t.Helper()
	if !slices.Equal(r.calls, calls) {
		t.Errorf("got %q, want %q", r.calls, calls)
	}
	r.calls = nil
}

func recorded() (*loop.Loop, *batcher, *recorder) {
	l, r := loop.New(1), &recorder{}
	return l, newBatcher(l, r, r), r
}

func (b *batcher) put(shard int, partition, key string, size int, done func(error)) {
	b.Write(shard, store.Claim{Partition: partition}, store.Batch{Puts: []store.Item{{Key: []byte(key), Value: make([]byte, size)}}}, done)
}

func TestOneTurnsWritesShareACall(t *testing.T) {
	l, b, r := recorded()
	verdicts := map[string]error{}
	put := func(shard int, partition string, size int) {
		b.put(shard, partition, "k", size, func(err error) { verdicts[partition] = err })
	}
	l.Turn(0, 0, func() {
		put(0, "a", 100)
		put(0, "table", maxPart)
		put(1, "c", 100)
		l.Defer(func() { put(0, "b", 100) }) // as a log does
	})
	r.expect(t, "write table alone", "write 0:ab", "write 1:c")
	r.writes[0]([]error{store.ErrFenced, nil})
	if len(verdicts) != 2 || verdicts["a"] != store.ErrFenced || verdicts["b"] != nil {
		t.Errorf("the verdicts are %v", verdicts)
	}

	l.Turn(writeEvery/2, 0, func() { put(0, "a", 100) })
	r.expect(t)
	l.Turn(writeEvery, 0, func() {
		for _, partition := range []string{"b", "c", "d", "e"} {
			put(0, partition, maxPart-1)
		}
	})
	r.expect(t, "write 0:abcd", "write 0:e")
}

func TestARepeatDoesNotShareItsOriginalsDelay(t *testing.T) {
	l, b, r := recorded()
	l.Turn(0, 0, func() {
		for _, partition := range []string{"a", "b"} {
			batch := store.Batch{Puts: []store.Item{{Key: []byte("k")}}}
			b.Write(0, store.Claim{Partition: partition}, batch, nil)
			b.Write(0, store.Claim{Partition: partition}, batch, nil)
		}
		b.put(0, "a", "other", 1, nil)
	})
	r.expect(t, "write 0:aba", "write 0:ab")
}

func TestALaterReadGetsALaterCall(t *testing.T) {
	l, b, r := recorded()
	var answers []store.Incarnation
	read := func() {
		b.Read(0, store.Query{Partition: "a", Last: true}, func(p store.Page, _ error) { answers = append(answers, p.Incarnation) })
	}
	l.Turn(0, 0, read)
	l.Turn(time.Second, 0, read)
	r.reads[0]([]store.Result{{Page: store.Page{Incarnation: 1}}})
	if len(answers) != 1 {
		t.Fatalf("the first call answered %v", answers)
	}
	r.reads[1]([]store.Result{{Err: store.ErrLeftOut}})
	r.expect(t, "read 0:a", "read 0:a", "read a alone")
}

func TestAHedgedWriteRidesInTheNextCall(t *testing.T) {
	l, b, r := recorded()
	charged := 0
	b.charge = func(bytes int) { charged += bytes }
	var told []string
	write := func(partition string, hedged bool) {
		batch := store.Batch{Puts: []store.Item{{Key: []byte("k")}}, Hedged: hedged}
		b.Write(0, store.Claim{Partition: partition}, batch, func(err error) { told = append(told, fmt.Sprint(partition, ":", err)) })
	}
	l.Turn(0, 0, func() { write("a", true); write("b", false) })
	l.Turn(writeEvery, 0)
	r.expect(t, "write 0:ab") // a rider makes no call of its own
	l.Turn(2*writeEvery, 0, func() { write("c", true) })
	r.expect(t, "write 0:ac")

	r.writes[1]([]error{nil, nil})
	r.writes[0]([]error{store.ErrFenced, nil})
	if want := []string{"a:<nil>", "c:<nil>", "b:<nil>"}; !slices.Equal(told, want) {
		t.Errorf("told %q, want %q", told, want)
	}
	l.Turn(3*writeEvery, 0, func() { write("d", true) })
	r.expect(t, "write 0:d") // c has been answered
	if charged != 1+partOverhead {
		t.Errorf("%d bytes were charged for one rider", charged)
	}

	b.charge = nil
	b.writes = map[int]*batches[store.Write, error]{}
	l.Turn(4*writeEvery, 0, func() { write("e", true) })
	l.Turn(5*writeEvery, 0, func() { write("f", true) })
	r.expect(t, "write 0:e", "write 0:f")
}
