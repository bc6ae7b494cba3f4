package admin

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

// A fakeCatalog is a group client that runs the catalog's machine itself, and the Tx that it uses.
type fakeCatalog struct {
	state.Tx
	mu     sync.Mutex
	scope  string
	values map[string][]byte
}

func newFakeCatalog() *fakeCatalog { return &fakeCatalog{values: map[string][]byte{}} }

func (f *fakeCatalog) Scope() string                 { return f.scope }
func (f *fakeCatalog) Version() int                  { return 1 }
func (f *fakeCatalog) Now() int64                    { return time.Now().UnixMilli() }
func (f *fakeCatalog) Get(key string) ([]byte, bool) { v, ok := f.values[key]; return v, ok }
func (f *fakeCatalog) Put(key string, v []byte)      { f.values[key] = v }
func (f *fakeCatalog) Delete(key string)             { delete(f.values, key) }

func (f *fakeCatalog) Scan(from string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		var keys []string
		for key := range f.values {
			if key >= from {
				keys = append(keys, key)
			}
		}
		slices.Sort(keys)
		for _, key := range keys {
			if !yield(key, f.values[key]) {
				return
			}
		}
	}
}

func (f *fakeCatalog) Do(_ context.Context, _ group.Group, r mail.Request) (state.Outcome, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.scope = r.Scope
	m := catalog.Machine{Carried: state.Program{{Name: "m", Oldest: 1, Newest: 1}}}
	if r.Verb == mail.Write {
		return state.Outcome{Status: state.Decided, Answer: m.Apply(f, r.Body)}, nil
	}
	return state.Outcome{Status: state.Decided, Answer: m.Query(f, r.Body)}, nil
}

// tardyShards take a second for each call.
type tardyShards struct{ memstore.Shards }

func (s tardyShards) Read(shard int, q store.Query, done func(store.Page, error)) {
	time.AfterFunc(time.Second, func() { s.Shards.Read(shard, q, done) })
}

func (s tardyShards) Claim(shard int, b store.Bid, done func(store.Claim, error)) {
	time.AfterFunc(time.Second, func() { s.Shards.Claim(shard, b, done) })
}

func (s tardyShards) Write(shard int, c store.Claim, b store.Batch, done func(error)) {
	time.AfterFunc(time.Second, func() { s.Shards.Write(shard, c, b, done) })
}

// outbidShards let only one more group's bids win each time that the records are read.
type outbidShards struct {
	memstore.Shards
	mu     sync.Mutex
	winner string
}

func (s *outbidShards) Read(shard int, q store.Query, done func(store.Page, error)) {
	s.mu.Lock()
	s.winner = ""
	s.mu.Unlock()
	s.Shards.Read(shard, q, done)
}

func (s *outbidShards) Claim(shard int, b store.Bid, done func(store.Claim, error)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	name, _, _ := strings.Cut(b.Partition, ".")
	if s.winner = cmp.Or(s.winner, name); name != s.winner {
		go done(store.Claim{}, store.ErrFenced)
		return
	}
	s.Shards.Claim(shard, b, done)
}

// A groupClientFunc is a group client that a test has a hand in.
type groupClientFunc func(context.Context, group.Group, mail.Request) (state.Outcome, error)

func (f groupClientFunc) Do(ctx context.Context, g group.Group, r mail.Request) (state.Outcome, error) {
	return f(ctx, g, r)
}
