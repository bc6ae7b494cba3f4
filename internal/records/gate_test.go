package records

import (
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

const manyGroups = 30

// fullShards have newest values that are as long as can be. So each hangs up when it is asked for those of all the
// groups, and answers only a few at once after that. The first is down, and its reads time out together.
type fullShards struct {
	store.Shards
	mu     sync.Mutex
	held   [5][]func(store.Page, error)
	hungUp [5]bool
	under  [5]atomic.Int32
}

func (s *fullShards) Read(shard int, q store.Query, done func(store.Page, error)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case q.Last && !s.hungUp[shard]:
		if s.held[shard] = append(s.held[shard], done); len(s.held[shard]) == manyGroups {
			for _, done := range s.held[shard] {
				go done(store.Page{}, io.EOF)
			}
			s.held[shard], s.hungUp[shard] = nil, shard > 0
		}
	case shard == 0, s.under[shard].Add(1) > 32<<20/store.MaxBatch:
		go done(store.Page{}, io.EOF)
	default:
		s.Shards.Read(shard, q, func(p store.Page, err error) {
			time.AfterFunc(50*time.Millisecond, func() {
				s.under[shard].Add(-1)
				done(p, err)
			})
		})
	}
}

// Bug V30.
func TestManyLongLogsAreInspected(t *testing.T) {
	b := newBed(t, 5)
	if err := b.create(b.inspect()); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	inventories, err := Inspect(ctx, &fullShards{Shards: b.shards}, slices.Repeat([]group.Group{b.group}, manyGroups)...)
	if err != nil {
		t.Fatal("the reads of a shard that is down wait for each other:", err)
	}
	for _, inv := range inventories {
		if inv.Count(Intact) != 4 {
			t.Fatalf("%d records are intact, and %d unreachable", inv.Count(Intact), inv.Count(Unreachable))
		}
	}
}

// tardyShards take a second for each read.
type tardyShards struct{ store.Shards }

func (s tardyShards) Read(shard int, q store.Query, done func(store.Page, error)) {
	time.AfterFunc(time.Second, func() { s.Shards.Read(shard, q, done) })
}

// Bug Y3. Nothing is accepted until every route has been inspected.
func TestTheLossOfManyRoutesIsInspectedOnASlowStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := loss{terms: ones(2), wiped: 3, savedTails: []memory{{ones(4), 2}}}.stage(t)
		inspect := func(routes int) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := Inspect(ctx, tardyShards{b.shards}, slices.Repeat([]group.Group{b.group}, routes)...)
			return err
		}
		if err := inspect(50); err != nil {
			t.Fatal(err)
		}
		if err := inspect(500); err != nil {
			t.Error(err)
		}
		time.Sleep(time.Minute) // the reads that are under way end
	})
}

// A short read cuts a long value, or ends before the newest. Neither must pass for the record.
func TestALongRecordIsReadWhole(t *testing.T) {
	t.Parallel()
	b := newBed(t, 5)
	if err := b.create(b.inspect()); err != nil {
		t.Fatal(err)
	}
	const entries = 4
	sizes := []int{100, shortRecord / 8, shortRecord * 2 / 3, shortRecord, 3 * shortRecord}
	for index := range uint64(entries) {
		b.withLogs(func(_ []*record.Access, logs []*wal.Log, done func()) {
			for i, log := range logs {
				log.Append(index+1, wal.Entry{Term: 1, Data: make([]byte, sizes[i])})
			}
			done()
		})
	}
	lengths, err := each(t.Context(), cutting{b.shards}, b.group.Nodes(), gated(func(p Provisioner, n group.Node, done func(int)) {
		p.load(b.group, n, func(r wal.Record, _ error) { done(len(r.Entries)) })
	}))
	if !slices.Equal(lengths, slices.Repeat([]int{entries}, len(sizes))) {
		t.Errorf("the logs have %v entries (%v)", lengths, err)
	}
}

// cutting shards give no more of a value than is asked for, as real ones do.
type cutting struct{ store.Shards }

func (s cutting) Read(shard int, q store.Query, done func(store.Page, error)) {
	s.Shards.Read(shard, q, func(p store.Page, err error) { done(q.Cut(p), err) })
}
