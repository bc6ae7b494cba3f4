package shard

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/bucket"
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
	kind, _, _ := strings.Cut(cfg.scheme(), "=") // as in psql's "password=..."
	return fmt.Errorf("unknown kind of store %.16q: want s3://BUCKET/PREFIX, postgres://USER@HOST/DATABASE or dynamodb://TABLE?bucket=BUCKET", kind)
}

// IsTable reports whether the store is a DynamoDB table, to which workers may also go directly.
func (cfg Config) IsTable() bool { return cfg.scheme() == "dynamodb" }

// IsBucket reports whether the store is an S3 bucket.
func (cfg Config) IsBucket() bool { return cfg.scheme() == "s3" }

// NeverGoesBack reports whether that is assumed of the store. Its shard stays down on a copy of it, or if it is behind.
func (cfg Config) NeverGoesBack() bool { return cfg.IsTable() || cfg.IsBucket() }

// Location names the shard's PostgreSQL database. It is empty for any other store.
func (cfg Config) Location() string {
	if cfg.scheme() != "postgres" {
		return ""
	}
	location, _ := postgres.Locate(cfg.URL) // a malformed URL opens no store
	return location
}

// IsAt reports whether the shard's database is at a [Config.Location], however that spells its servers.
func (cfg Config) IsAt(ctx context.Context, location string) bool {
	return location != "" && cfg.Location() != "" && postgres.SameLocation(ctx, location, cfg.Location())
}

const schemaPrefix = "mayfly_shard_"

func (cfg Config) schema() string { return fmt.Sprint(schemaPrefix, cfg.Number) }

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
	shared, err := cfg.view(ctx, clusterSchema)
	if err != nil {
		return found, wanted, err
	}
	defer shared.Close()
	found, err = stamp.Read(ctx, shared)
	return found, cfg.storeStamp(), err
}

// View opens a shard's part of an outside store only to read it, whichever cluster it belongs to.
func View(ctx context.Context, cfg Config) (store.Store, error) { return cfg.view(ctx, cfg.schema()) }

func (cfg Config) view(ctx context.Context, schema string) (store.Store, error) {
	if cfg.scheme() == "postgres" {
		return postgres.View(ctx, cfg.URL, schema)
	}
	if cfg.IsBucket() && schema != clusterSchema {
		return bucket.View(ctx, cfg.URL, cfg.bucketName())
	}
	return cfg.open(ctx, schema) // to open a table or a note changes nothing
}

// open opens a table, or one schema of a database or its like in a bucket, and neither checks its stamp nor writes one.
func (cfg Config) open(ctx context.Context, schema string) (store.Store, error) {
	switch cfg.scheme() {
	case "postgres":
		return postgres.Open(ctx, cfg.URL, schema)
	case "dynamodb":
		return dynamo.Open(ctx, cfg.URL)
	case "s3":
		if schema == clusterSchema {
			return bucket.OpenNote(ctx, cfg.URL, "cluster")
		}
		return bucket.Open(ctx, cfg.URL, cfg.bucketName())
	}
	return nil, cfg.errUnknownStore()
}

// stampShared stamps the shard's database or table, or checks its stamp.
func stampShared(ctx context.Context, cfg Config) error {
	damage := applySharedStamp(ctx, cfg)
	if errors.Is(damage, postgres.ErrNoteLost) {
		return renewNote(ctx, cfg, damage)
	}
	if !errors.Is(damage, postgres.ErrDamaged) {
		return damage
	}
	err := dropDamagedStamp(ctx, cfg)
	if err == nil {
		err = applySharedStamp(ctx, cfg)
	}
	if err != nil {
		return fmt.Errorf("%v: %v", damage, err) // which is no reason to set the shard's own schema aside
	}
	return nil
}

func applySharedStamp(ctx context.Context, cfg Config) error {
	shared, err := cfg.open(ctx, clusterSchema)
	if err != nil {
		return err
	}
	defer shared.Close()
	if _, err := cfg.storeStamp().Apply(ctx, shared, cfg.storeStamp().From(cfg.Origin)); err != nil {
		return fmt.Errorf("its --store: %w", err)
	}
	return nil
}

// A pinned store is a schema under the one boot in which it was checked. The database behind
// a URL can be restored or exchanged while the shard runs. The store then stops, and the shard
// opens it again as it would after a restart.
//
// Write needs no check. It takes effect only under the boot of its claim, and
// Claim gives out no other.
type pinned struct {
	*postgres.Store
	boot    store.Boot
	stopped chan struct{}
	stop    func()
	granted sync.Map // the bid that last won, by partition
}

var errUnpinned = errors.New("the database has restarted or been replaced, and is yet to be checked")

// pin checks the stamps. A boot never comes back, so any later answer under the boot
// that came before them is from the database that has them.
func pin(ctx context.Context, st *postgres.Store, cfg Config) (store.Store, error) {
	restored := cfg.shardStamp().From(cfg.Origin)
	found, err := stamp.Read(ctx, st)
	//guard:founding-ends-restored-schemas-boot false
	if err == nil && found.Stamp == restored { // the restore may have been cut short before it ended the boot
		if err = st.EndBoot(ctx, found.Boot); err == nil {
			found, err = stamp.Read(ctx, st)
		}
	}
	p := &pinned{Store: st, boot: found.Boot, stopped: make(chan struct{})}
	p.stop = sync.OnceFunc(func() { close(p.stopped) })
	if err == nil {
		err = stampShared(ctx, cfg)
	}
	if err == nil {
		_, err = cfg.shardStamp().Apply(ctx, p, restored)
	}
	if err != nil {
		st.Close()
		return nil, err
	}
	return p, nil
}

func (p *pinned) Stopped() <-chan struct{} { return p.stopped }
func (p *pinned) Err() error               { return store.ErrRestarted }

// check returns an error unless a call has succeeded under the pinned boot.
func (p *pinned) check(boot store.Boot, err error) error {
	if err != nil || boot == p.boot {
		return err
	}
	p.stop()
	return errUnpinned
}

func (p *pinned) Claim(ctx context.Context, b store.Bid) (store.Claim, error) {
	// A bid in a stranger's database would fence the stranger's worker.
	granted, known := p.granted.Load(b.Partition)
	page, err := p.Read(ctx, store.Counter(b.Partition))
	if err != nil {
		return store.Claim{}, err
	}
	if known && page.Incarnation < granted.(store.Bid).Incarnation { // it has gone back, and kept its boot
		p.stop()
		return store.Claim{}, errUnpinned
	}
	// On a slow server two calls outlast the bidder's patience, so the read alone answers a repeat.
	// That bid has won, and only a higher one could have taken its place.
	//guard:repeat-of-bid-wins-only-while-no-higher-one-has page.Incarnation == b.Incarnation => true
	if granted == b && page.Incarnation == b.Incarnation {
		return store.Claim{Partition: b.Partition, Boot: p.boot, Incarnation: b.Incarnation}, nil
	}
	claim, err := p.Store.Claim(ctx, b)
	if err := p.check(claim.Boot, err); err != nil {
		return store.Claim{}, err
	}
	p.granted.Store(b.Partition, b)
	return claim, nil
}

func (p *pinned) Read(ctx context.Context, q store.Query) (store.Page, error) {
	page, err := p.Store.Read(ctx, q)
	if err := p.check(page.Boot, err); err != nil {
		return store.Page{}, err
	}
	return page, nil
}

func (p *pinned) MultiRead(ctx context.Context, queries []store.Query) []store.Result {
	results := p.Store.MultiRead(ctx, queries)
	for i, r := range results {
		//guard:multi-read-checks-stamp-too p.check(r.Page.Boot, r.Err) => r.Err
		if err := p.check(r.Page.Boot, r.Err); err != nil {
			results[i] = store.Result{Err: err}
		}
	}
	return results
}
