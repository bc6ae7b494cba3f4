// Package shard serves one [store.Store] to workers, as slowly as a cloud store
// would.
//
// A call is read off its connection, waits part of its delay, takes effect,
// waits the rest, and is answered. Once read it owes nothing to its connection:
// it lands even if its caller has died, as a request in flight to a real store
// does. No call has a goroutine or a timer of its own; see [loop].
package shard

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/cloud/delay"
	"github.com/ferrybook/mayfly/internal/link"
	"github.com/ferrybook/mayfly/internal/link/httplink"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/dynamo"
	"github.com/ferrybook/mayfly/store/pebblestore"
	"github.com/ferrybook/mayfly/store/postgres"
)

// Config is what one shard needs.
type Config struct {
	Number int `json:"number"`
	// URL chooses the store. Empty, or "pebble:", means Pebble in Dir; see
	// docs/stores.md for the others.
	URL string `json:"url,omitempty"`
	Dir string `json:"dir,omitempty"`

	Listen   string        `json:"listen"` // host:port for store calls
	Security link.Security `json:"security"`
	// Control is the host:port for [CountersPath], [SlowdownPath] and /metrics.
	Control         string        `json:"control"`
	ControlSecurity link.Security `json:"control_security"`

	Latency delay.Latency `json:"latency"`
	// SlowSpells gives all of a partition's calls within 100 ms the same delay.
	SlowSpells bool `json:"slow_spells,omitempty"`
}

// Run is the whole of a shard's process. It serves until ctx is done or the store
// fails. It listens only once the store is open, so that until then callers are
// refused at once.
func Run(ctx context.Context, cfg Config) error {
	// One processor is the loop's, even while it sleeps. More than a few others
	// would only be more threads to wake.
	runtime.GOMAXPROCS(1 + min(runtime.GOMAXPROCS(0), 4))
	st, err := Open(ctx, cfg)
	if err != nil {
		return err
	}
	defer st.Close()
	l, err := cfg.Security.Listen(cfg.Listen)
	if err != nil {
		return err
	}
	s := NewServer(st, cfg)
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return s.Serve(ctx, l) })
	g.Go(func() error { return httplink.Serve(ctx, cfg.Control, cfg.ControlSecurity, s.Control()) })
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
	return g.Wait()
}

// A mortal store can stop for good, and is cured by starting the shard again.
type mortal interface {
	Stopped() <-chan struct{}
	Err() error
}

// Open opens the store that cfg names.
func Open(ctx context.Context, cfg Config) (store.Store, error) {
	// The rest of a URL may hold a password, so errors name only its scheme.
	switch scheme, _, _ := strings.Cut(cfg.URL, ":"); scheme {
	case "", "pebble":
		if cfg.Dir == "" {
			return nil, errors.New("a Pebble shard needs a folder")
		}
		return pebblestore.Open(cfg.Dir)
	case "postgres", "postgresql":
		return postgres.Open(ctx, cfg.URL, fmt.Sprint("mayfly_shard_", cfg.Number))
	case "dynamodb":
		return dynamo.Open(ctx, cfg.URL)
	default:
		return nil, fmt.Errorf("unknown kind of store %.16q", scheme)
	}
}
