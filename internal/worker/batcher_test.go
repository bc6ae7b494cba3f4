package worker

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/store"
)

// A recorder is a store that answers only when told, and lists its calls by their partitions.
type recorder struct {
	store.Shards
	calls  []string
	writes []func([]store.Verdicts)
	reads  []func([]store.Result)
}

func (r *recorder) Write(_ int, c store.Claim, _ store.Batch, _ func(error)) {
	r.calls = append(r.calls, "write "+c.Partition+" alone")
}

func (r *recorder) Read(_ int, q store.Query, _ func(store.Page, error)) {
	r.calls = append(r.calls, "read "+q.Partition+" alone")
}

func (r *recorder) WriteFrames(shard int, frames []*store.Frame, done func([]store.Verdicts)) {
	call := fmt.Sprint("write ", shard, ":")
	for _, f := range frames {
		for _, w := range f.Writes {
			call += w.Claim.Partition
		}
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
	var queues []*record.Queue
	for shard := range 2 {
		queues = append(queues, record.NewQueue(record.QueueConfig{Loop: l, Shard: shard, Shards: r, Multi: r, Piggybacks: true}))
	}
	return l, newBatcher(l, r, r, func(shard int) *record.Queue { return queues[shard] }), r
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
		put(0, "table", record.MaxPart)
		put(1, "c", 100)
		l.Defer(func() { put(0, "b", 100) }) // as a log does
	})
	r.expect(t, "write table alone", "write 0:ab", "write 1:c")
	r.writes[0]([]store.Verdicts{{store.ErrFenced, nil}})
	if len(verdicts) != 2 || verdicts["a"] != store.ErrFenced || verdicts["b"] != nil {
		t.Errorf("the verdicts are %v", verdicts)
	}

	l.Turn(time.Millisecond, 0, func() {
		put(0, "a", 100)
		for _, partition := range []string{"b", "c", "d", "e"} {
			put(0, partition, record.MaxPart-1)
		}
	})
	r.expect(t, "write 0:abcd", "write 0:e")
}

func TestARepeatDoesNotShareItsOriginalsDelay(t *testing.T) {
	l, b, r := recorded()
	l.Turn(0, 0, func() {
		for _, partition := range []string{"a", "b"} {
			b.Read(0, store.Query{Partition: partition, Last: true}, nil)
			b.Read(0, store.Query{Partition: partition, Last: true}, nil)
		}
	})
	r.expect(t, "read 0:ab", "read 0:ab")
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
