package shard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/postgres"
)

// A schema in which a call has met damage is set aside and refilled, by the rule for a folder in damage.go.
// Until it can be spared the shard serves on, since the store fails every call that meets the damage.

// A databaseShard is one Run over a PostgreSQL schema.
type databaseShard struct{ shardRun }

func runOnDatabase(ctx context.Context, cfg Config, gate Gate) error {
	admin, err := httpjson.NewClient(cfg.ControlSecurity.Client())
	if err != nil {
		return err
	}
	defer admin.Close()
	p := &databaseShard{shardRun{cfg: cfg, gate: gate, admin: admin, wait: firstAsk}}
	for ctx.Err() == nil {
		switch err := p.serve(ctx); {
		case errors.Is(err, postgres.ErrDamaged):
			explainWhile(ctx, cfg, "it is damaged, and it is not yet safe to refill it: "+err.Error(), func() {
				if why := p.setAside(ctx, err); why != nil {
					p.complain(ctx, err, why)
					p.pause(ctx)
				}
			})
		case !errors.Is(err, store.ErrRestarted):
			return err
		}
	}
	return nil
}

// serve serves until the store stops, or is damaged and can be spared.
func (p *databaseShard) serve(ctx context.Context) error {
	if p.cfg.LatestURL != nil {
		p.cfg.URL = p.cfg.LatestURL()
	}
	st, err := Open(ctx, p.cfg)
	if err != nil {
		return err
	}
	defer st.Close()
	db := st.(*pinned)
	var watching sync.WaitGroup
	defer watching.Wait()
	serving, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	watching.Go(func() { stop(p.awaitDamage(serving, db)) })
	watching.Go(func() { p.followShare(serving, db) })
	watching.Go(func() {
		for p.dropAsides(serving, db) && clock.Sleep(serving, sweepEvery) {
		}
	})
	err = serve(serving, p.cfg, db, p.gate)
	if damage := context.Cause(serving); errors.Is(damage, postgres.ErrDamaged) {
		return damage
	}
	if errors.Is(err, store.ErrRestarted) {
		db.EndBoot(ctx, db.boot) // if this fails, the gate still marks what is behind
	}
	return err
}

// followShare leaves connections to the shards that join, until ctx is done.
func (p *databaseShard) followShare(ctx context.Context, db *pinned) {
	for url := p.cfg.URL; p.cfg.LatestURL != nil && clock.Sleep(ctx, time.Second); {
		if latest := p.cfg.LatestURL(); latest != url && db.Reshare(ctx, latest) == nil {
			url = latest
		}
	}
}

// awaitDamage returns the store's damage once its records can be spared, or nil when ctx is done.
func (p *databaseShard) awaitDamage(ctx context.Context, db *pinned) error {
	for db.Damage() == nil && clock.Sleep(ctx, firstAsk) {
	}
	var said sync.Once
	for ; ctx.Err() == nil; p.pause(ctx) {
		why := p.whyNeeded(ctx)
		if why == nil {
			return db.Damage()
		}
		said.Do(func() {
			slog.Error("the shard is damaged and serves only what is whole, because it is not safe to refill it", "shard", p.cfg.Number, "damage", db.Damage(), "cause", why)
		})
	}
	return nil
}

// setAside empties the shard, which is not serving, or says why not.
func (p *databaseShard) setAside(ctx context.Context, damage error) error {
	//guard:damaged-schema-is-kept-while-it-is-needed why != nil && damage == nil
	if why := p.whyNeeded(ctx); why != nil {
		return why
	}
	aside, err := postgres.SetAside(ctx, p.cfg.URL, p.cfg.schema())
	if err != nil {
		return err
	}
	slog.Error("the shard is damaged: it has set its data aside, and is rebuilding from its peers", "shard", p.cfg.Number, "damage", damage, "schema", aside)
	p.wait = firstAsk
	return nil
}

// dropAsides drops the schemas that were set aside if the shard has been refilled with all that is needed, and reports
// whether any may be left. None is kept for a look, as a folder is: one bad page fails every backup of the database.
func (p *databaseShard) dropAsides(ctx context.Context, db *pinned) (left bool) {
	asides, err := db.Asides(ctx)
	if len(asides) == 0 {
		return err != nil
	}
	//guard:schema-that-was-set-aside-is-kept-until-shard-is-refilled r.holdsAll() || true
	if r, _ := p.redundancy(ctx); r.holdsAll() && r.Irreplaceable == "" { // no answer allows nothing
		for _, schema := range asides {
			err := postgres.Drop(ctx, p.cfg.URL, schema)
			slog.Warn("dropped a damaged schema that is no longer needed", "schema", schema, "err", err)
		}
	}
	return true
}

// dropDamagedStamp drops the schema that has only the stamp of the shard's database, so
// that it is stamped again. The stamp of the shard's own schema must show whose the database is.
func dropDamagedStamp(ctx context.Context, cfg Config) error {
	own, err := View(ctx, cfg)
	if err != nil {
		return err
	}
	defer own.Close()
	found, err := stamp.Read(ctx, own)
	if err != nil {
		return err
	}
	//guard:damaged-stamp-of-database-is-replaced-only-by-its-owner false
	if found.Stamp != cfg.shardStamp() {
		return errors.New("nothing else shows that the database is this shard's")
	}
	slog.Error("the database's stamp is damaged, and is written again", "shard", cfg.Number)
	return postgres.Drop(ctx, cfg.URL, clusterSchema)
}

// renewNote is stampShared for a database that has lost its note of standbys. That is damage to each of its
// shards, until the last has set its schema aside. A new note then vouches for no record.
func renewNote(ctx context.Context, cfg Config, damage error) error {
	found, wanted, err := Inspect(ctx, cfg)
	if err == nil && found.Stamp != wanted {
		err = errors.New("nothing shows that the database is this shard's")
	}
	if err == nil {
		//guard:lost-note-is-renewed-only-when-no-shard-is-left schemaPrefix => "none"
		err = postgres.RenewNote(ctx, cfg.URL, schemaPrefix)
	}
	if err != nil {
		return fmt.Errorf("%v: %v", damage, err) // which is no reason to set the shard's own schema aside
	}
	return applySharedStamp(ctx, cfg)
}
