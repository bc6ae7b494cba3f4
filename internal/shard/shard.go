// Package shard serves one [store.Store] to workers, as slowly as a cloud store
// would.
//
// A call is read off its connection, waits out its delay, takes effect,
// and is answered. Once read it owes nothing to its connection:
// it lands even if its caller has died, as a request in flight to a real store
// does. No call has a goroutine or a timer of its own; see [loop].
package shard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/collector"
	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/diskstore"
	"github.com/ferrybook/mayfly/store/dynamo"
	"github.com/ferrybook/mayfly/store/postgres"
)

// Config is what one shard needs.
type Config struct {
	// Cluster and Number are stamped on the shard's data. Callers must name them,
	// and Instance too.
	Cluster  string `json:"cluster"`
	Instance string `json:"instance"`
	// Origin is what the cluster was restored from. The shard takes over a store that was restored from the same.
	Origin stamp.Origin `json:"origin,omitzero"`
	Number int          `json:"number"`
	// Host names its machine, as a launcher there does. Without it, the shard's clock counts for nothing.
	Host string `json:"host,omitempty"`
	// URL chooses the store. Empty, or "disk:", means files in Dir; see
	// docs/reference/stores.md for the others.
	URL string `json:"url,omitempty"`
	Dir string `json:"dir,omitempty"`
	// Stores is how many URLs the cluster's shards are dealt over. 0 means 1.
	Stores int `json:"stores,omitempty"`

	Listen   string        `json:"listen"` // host:port for store calls
	Security auth.Security `json:"security"`
	// Control is the host:port for [CountersPath], [SlowdownPath], [DumpPath] and /metrics.
	Control         string        `json:"control"`
	ControlSecurity auth.Security `json:"control_security"`
	// Admin is the host:port of the shard's `up`, on the same link as Control. Without
	// it, a damaged shard never refills.
	Admin string `json:"admin,omitempty"`

	Latency delay.Latency `json:"latency"`
	// SlowSpells gives all of a partition's calls within 100 ms the same delay.
	SlowSpells bool `json:"slow_spells,omitempty"`
	// SlowTogether gives all calls within 100 ms the same delay, on every shard.
	SlowTogether bool `json:"slow_together,omitempty"`
	// SerialWrites keeps the delays of a partition's writes from overlapping.
	SerialWrites bool `json:"serial_writes,omitempty"`

	// LatestURL, if set, returns URL with the shard's present share of a PostgreSQL server's connections.
	LatestURL func() string `json:"-"`
	// Audit returns a new audit of a partition, or nil if that holds no record.
	Audit func(partition string) Audit `json:"-"`
	// Memory, if set, is a file that is on no disk, and outlives this process for as long as its `up` runs.
	Memory *os.File `json:"-"`
}

// ballastBytes spaces out garbage collections, since a shard allocates all that it keeps
// several times a second. It counts as live heap, and is never touched.
const ballastBytes = 32 << 20

// Run is the whole of a shard's process. It serves until ctx is done or the store
// fails. It listens only once the store is open and has passed the gate, so that
// until then callers are refused at once.
func Run(ctx context.Context, cfg Config, gate Gate) error {
	// One processor is the loop's, even while it sleeps. More than a few others
	// would only be more threads to wake.
	runtime.GOMAXPROCS(1 + min(runtime.GOMAXPROCS(0), 4))
	defer runtime.KeepAlive(make([]byte, ballastBytes))
	go collector.KeepHeadroom(ctx, ballastBytes*5/4) // or the index would take twice its size
	if cfg.scheme() == "disk" {
		return runOnDisk(ctx, cfg, gate)
	}
	if cfg.scheme() == "postgres" {
		return runOnDatabase(ctx, cfg, gate)
	}
	if cfg.IsBucket() {
		return runOnBucket(ctx, cfg, gate)
	}
	return keepServing(ctx, cfg, gate)
}

// keepServing opens the store and serves it, and does so again for as long as that ends in a restart.
func keepServing(ctx context.Context, cfg Config, gate Gate) error {
	for {
		st, err := Open(ctx, cfg)
		if err != nil {
			return err
		}
		err = serve(ctx, cfg, st, gate)
		st.Close()
		if !errors.Is(err, store.ErrRestarted) {
			return err
		}
	}
}

// serve serves an open store until ctx is done, the store stops, or what the gate keeps running fails.
func serve(ctx context.Context, cfg Config, st store.Store, gate Gate) error {
	if table, ok := st.(*dynamo.Store); ok {
		//guard:table-does-not-serve-from-anothers-bucket skip
		gate = gate.withBucket(table)
	}
	g, ctx := errgroup.WithContext(ctx)
	if st, ok := st.(mortal); ok {
		g.Go(func() error {
			select {
			case <-ctx.Done():
				return nil
			case <-st.Stopped():
				return st.Err()
			}
		})
	}
	g.Go(func() error {
		keep, passed := gate.await(ctx, cfg, st)
		if !passed {
			return nil
		}
		l, err := cfg.Security.Listen(cfg.Listen)
		if err != nil {
			return err
		}
		s := NewServer(st, cfg)
		s.lease = NewLease(st)
		if s.bucket == nil {
			s.lease.delay = s.delays.own
		}
		g.Go(func() error { return httpjson.Serve(ctx, cfg.Control, cfg.ControlSecurity, s.Control()) })
		g.Go(func() error { return keep(ctx, s.lease) })
		g.Go(func() error { s.lease.watch(ctx, slog.With("shard", cfg.Number)); return nil })
		g.Go(func() error { s.auditor.keepAuditing(ctx); return nil })
		g.Go(func() error { s.auditor.awaitMending(ctx); return nil })
		return s.Serve(ctx, l)
	})
	return g.Wait()
}

var _ Replicated = (*pinned)(nil)

// A mortal store can stop for good, and is cured by starting the shard again.
type mortal interface {
	Stopped() <-chan struct{}
	Err() error
}

// describeEvery is how often a shard looks whether its table has become global.
const describeEvery = 10 * time.Second

// sweepIdleEvery is a variable for a test's sake.
var sweepIdleEvery = time.Hour

// Open opens the store that cfg names. It stamps one that is empty or newly restored, and refuses
// one that is another shard's or an older version's.
func Open(ctx context.Context, cfg Config) (store.Store, error) {
	switch cfg.scheme() {
	case "disk":
		st, err := openDisk(cfg)
		if err != nil {
			return nil, err
		}
		return st, nil

	case "postgres":
		// The database's stamp comes first, so that no schema is made in a wrong one.
		if err := stampShared(ctx, cfg); err != nil {
			return nil, err
		}
		st, err := postgres.Open(ctx, cfg.URL, cfg.schema())
		if err != nil {
			return nil, err
		}
		return pin(ctx, st, cfg)

	case "s3":
		return openBucket(ctx, cfg)

	case "dynamodb":
		if err := stampShared(ctx, cfg); err != nil {
			return nil, err
		}
		st, err := dynamo.Open(ctx, cfg.URL)
		if err != nil {
			return nil, err
		}
		first, err := stamp.First(ctx, st)
		if err != nil {
			st.Close()
			return nil, err
		}
		st.BelongTo(first.Cluster, first.Number)
		st.DescribeEvery(describeEvery)
		if cfg.Number < max(cfg.Stores, 1) { // the first shard of each table
			st.SweepErasedEvery(sweepIdleEvery)
		}
		return st, nil
	}
	return nil, cfg.errUnknownStore()
}

func openDisk(cfg Config) (*diskstore.Store, error) {
	if cfg.Dir == "" {
		return nil, errors.New("a shard on disk needs a folder")
	}
	if err := stamp.SyncFolder(cfg.Dir); err != nil {
		return nil, err
	}
	err := cfg.shardStamp().ApplyToFolder(cfg.Dir, cfg.shardStamp().From(cfg.Origin))
	if lacksStamp(err) {
		err = fmt.Errorf("%w: %w", diskstore.ErrDamaged, err)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", cfg.Dir, err)
	}
	return diskstore.Open(cfg.Dir)
}
