package main

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/dgraph-io/badger/v4"

	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/diskstore"
	"github.com/ferrybook/mayfly/store/pebblestore"
)

func hash(partition string, key []byte) uint64 {
	return xxhash.Sum64String(partition) ^ 31*xxhash.Sum64(key)
}

var engines = map[string]func(dir string) engine{
	"pebble": func(dir string) engine { return must(pebblestore.Open(dir)) },
	"disk":   func(dir string) engine { return must(diskstore.Open(dir)) },
	"two-pebbles": func(dir string) engine {
		return split{must(pebblestore.OpenTuned(dir+"/log", forLog)), must(pebblestore.OpenTuned(dir+"/tables", forTables))}
	},
	"badger": openBadger,
}

// forLog lets values die in memory or in the first level, where they can.
func forLog(o *pebble.Options) {
	o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy { return pebble.ValueSeparationPolicy{} }
	o.MemTableSize, o.CacheSize, o.L0CompactionThreshold = 64<<20, 160<<20, 8
}

// forTables compacts the keys often, so that dead values are noticed, and then rewrites blob files at once.
func forTables(o *pebble.Options) {
	o.MemTableSize, o.CacheSize, o.L0CompactionThreshold = 16<<20, 64<<20, 1
	o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 1 << 10, MaxBlobReferenceDepth: 1000, RewriteMinimumAge: time.Second, TargetGarbageRatio: 0.2}
	}
}

// split cheats: it knows that the log's keys start with w, and checks no fence across the two.
type split struct{ log, tables *pebblestore.Store }

var tablesBoot store.Boot

func (s split) StartClaim(b store.Bid, done func(store.Claim, error)) {
	s.tables.StartClaim(b, func(c store.Claim, _ error) {
		if tablesBoot == 0 {
			tablesBoot = c.Boot
		}
		s.log.StartClaim(b, done)
	})
}

func (s split) StartWrite(c store.Claim, b store.Batch, done func(error)) {
	if len(b.Puts) > 0 && b.Puts[0].Key[0] == 'w' || len(b.Deletes) > 0 && b.Deletes[0][0] == 'w' {
		s.log.StartWrite(c, b, done)
		return
	}
	c.Boot = tablesBoot
	s.tables.StartWrite(c, b, done)
}

func (s split) StartRead(q store.Query, done func(store.Page, error)) {
	if len(q.From) > 0 && q.From[0] == 'w' {
		s.log.StartRead(q, done)
		return
	}
	s.tables.StartRead(q, done)
}

// Badger writes each value once, to its value log. Here it has no fences and answers no reads.
type badgerEngine struct{ writes chan badgerWrite }

type badgerWrite struct {
	store.Write
	done func(error)
}

func openBadger(dir string) engine {
	db := must(badger.Open(badger.DefaultOptions(dir).WithLogger(nil).WithSyncWrites(true).WithDetectConflicts(false).
		WithValueThreshold(64).WithValueLogFileSize(32 << 20).WithMemTableSize(4 << 20).WithNumLevelZeroTables(1).WithBlockCacheSize(16 << 20)))
	e := badgerEngine{make(chan badgerWrite, 1<<16)}
	go func() {
		for range time.Tick(time.Second) {
			for db.RunValueLogGC(0.5) == nil {
			}
		}
	}()
	go func() {
		for w := range e.writes {
			group := []badgerWrite{w}
			for len(e.writes) > 0 {
				group = append(group, <-e.writes)
			}
			batch := db.NewWriteBatch()
			for _, w := range group {
				for _, it := range w.Batch.Puts {
					must(0, batch.Set(slices.Concat([]byte(w.Claim.Partition), it.Key), it.Value))
				}
				for _, key := range w.Batch.Deletes {
					must(0, batch.Delete(slices.Concat([]byte(w.Claim.Partition), key)))
				}
			}
			err := batch.Flush()
			for _, w := range group {
				w.done(err)
			}
		}
	}()
	return e
}

func (e badgerEngine) StartClaim(b store.Bid, done func(store.Claim, error)) {
	done(store.Claim{Partition: b.Partition}, nil)
}

func (e badgerEngine) StartWrite(c store.Claim, b store.Batch, done func(error)) {
	e.writes <- badgerWrite{store.Write{Claim: c, Batch: b}, done}
}

func (badgerEngine) StartRead(store.Query, func(store.Page, error)) {}
