package shard

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/dynamo"
	"github.com/ferrybook/mayfly/store/postgres"
)

// clusterSchema holds the stamp of a whole PostgreSQL database. The stamps of the
// shards' schemas would not do: a shard that is sent to the wrong database finds
// no schema of its own there, and would take itself for wiped.
const clusterSchema = "mayfly_cluster"

// scheme returns the kind of store. The rest of a URL may hold a password, so
// errors name only this.
func (cfg Config) scheme() string {
	scheme, _, _ := strings.Cut(cfg.URL, ":")
	switch scheme {
	case "":
		return "disk"
	case "postgresql":
		return "postgres"
	}
	return scheme
}

func (cfg Config) errUnknownStore() error {
	return fmt.Errorf("unknown kind of store %.16q", cfg.scheme())
}

// shardStamp is the stamp of the shard's own folder or schema.
func (cfg Config) shardStamp() stamp.Stamp {
	return stamp.Stamp{Cluster: cfg.Cluster, Number: cfg.Number}
}

// storeStamp is the stamp of the database or table that the shard shares.
func (cfg Config) storeStamp() stamp.Stamp {
	stores := max(cfg.Stores, 1)
	return stamp.Stamp{Cluster: cfg.Cluster, Number: cfg.Number % stores, Stores: stores}
}

// Inspect returns the stamp that the shard's folder, database or table has, and
// the one that it should have. It stamps nothing.
func Inspect(ctx context.Context, cfg Config) (found stamp.Reading, wanted stamp.Stamp, err error) {
	if cfg.scheme() == "disk" {
		found.Stamp, err = stamp.ReadFolder(cfg.Dir)
		return found, cfg.shardStamp(), err
	}
	shared, err := openShared(ctx, cfg)
	if err != nil {
		return found, wanted, err
	}
	defer shared.Close()
	found, err = stamp.Read(ctx, shared)
	return found, cfg.storeStamp(), err
}

// openShared opens the part of an outside store that belongs to no one shard.
func openShared(ctx context.Context, cfg Config) (store.Store, error) {
	switch cfg.scheme() {
	case "postgres":
		return postgres.Open(ctx, cfg.URL, clusterSchema)
	case "dynamodb":
		return dynamo.Open(ctx, cfg.URL)
	}
	return nil, cfg.errUnknownStore()
}

// stampShared stamps the shard's database or table, or checks its stamp.
func stampShared(ctx context.Context, cfg Config) error {
	shared, err := openShared(ctx, cfg)
	if err != nil {
		return err
	}
	defer shared.Close()
	if _, err := cfg.storeStamp().Apply(ctx, shared); err != nil {
		return fmt.Errorf("its --store: %w", err)
	}
	return nil
}

// A checked store is a schema whose stamps are checked again under each new boot.
// The database behind a URL can be restored or exchanged while the shard runs.
//
// Write needs no check. It takes effect only under the boot of its claim, and
// Claim gives out none that has not been checked.
type checked struct {
	store.MultiStore
	cfg  Config
	boot atomic.Uint64 // under which the stamps were last found right
	turn chan struct{} // held while checking
}

var errUnchecked = errors.New("the store changed while its stamp was being checked")

func newChecked(ctx context.Context, st store.MultiStore, cfg Config) (store.Store, error) {
	c := &checked{MultiStore: st, cfg: cfg, turn: make(chan struct{}, 1)}
	if err := c.checkPresentBoot(ctx); err != nil {
		st.Close()
		return nil, err
	}
	return c, nil
}

func (c *checked) Claim(ctx context.Context, b store.Bid) (store.Claim, error) {
	// A bid in a stranger's database would fence the stranger's worker.
	if err := c.checkPresentBoot(ctx); err != nil {
		return store.Claim{}, err
	}
	claim, err := c.MultiStore.Claim(ctx, b)
	if err == nil {
		err = c.check(ctx, claim.Boot)
	}
	if err != nil {
		return store.Claim{}, err
	}
	return claim, nil
}

func (c *checked) Read(ctx context.Context, q store.Query) (store.Page, error) {
	page, err := c.MultiStore.Read(ctx, q)
	if err == nil {
		err = c.check(ctx, page.Boot)
	}
	if err != nil {
		return store.Page{}, err
	}
	return page, nil
}

func (c *checked) MultiRead(ctx context.Context, queries []store.Query) []store.Result {
	results := c.MultiStore.MultiRead(ctx, queries)
	for _, r := range results {
		if r.Err != nil {
			continue
		}
		if err := c.check(ctx, r.Page.Boot); err != nil {
			return slices.Repeat([]store.Result{{Err: err}}, len(queries))
		}
	}
	return results
}

func (c *checked) checkPresentBoot(ctx context.Context) error {
	_, err := c.Read(ctx, store.Query{Partition: stamp.Partition, Last: true, KeysOnly: true})
	return err
}

// check returns an error unless the stamps are right under a boot.
func (c *checked) check(ctx context.Context, boot store.Boot) error {
	if c.boot.Load() == uint64(boot) {
		return nil
	}
	select {
	case c.turn <- struct{}{}:
		defer func() { <-c.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if c.boot.Load() == uint64(boot) {
		return nil
	}
	if err := stampShared(ctx, c.cfg); err != nil {
		return err
	}
	if err := checkLineage(ctx, c.MultiStore, c.cfg); err != nil {
		return err
	}
	present, err := c.cfg.shardStamp().Apply(ctx, c.MultiStore)
	if err != nil {
		return fmt.Errorf("its schema: %w", err)
	}
	// A boot never comes back. So if it is still the same, all that was read
	// from the database that the caller saw.
	if present != boot {
		return errUnchecked
	}
	c.boot.Store(uint64(boot))
	return nil
}
