package shard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/bucket"
)

// bucketName is that of the shard's objects, under the prefix of its URL.
func (cfg Config) bucketName() string { return fmt.Sprint("store-", cfg.Number) }

// openBucket takes the shard over. The prefix's stamp comes first, so that no other cluster's shard is stopped.
func openBucket(ctx context.Context, cfg Config) (store.Store, error) {
	if err := stampShared(ctx, cfg); err != nil {
		return nil, err
	}
	st, err := bucket.Open(ctx, cfg.URL, cfg.bucketName())
	if err != nil {
		return nil, err
	}
	if _, err := cfg.shardStamp().Apply(ctx, st, cfg.shardStamp().From(cfg.Origin)); err != nil {
		st.Close()
		return nil, err
	}
	return st, nil
}

// giveWay returns once whoever has taken the shard over has stopped using it.
func (cfg Config) giveWay(ctx context.Context, cause error) {
	const quiet = 3 * time.Second
	slog.Error("the shard stays down for as long as another process serves it", "shard", cfg.Number, "cause", cause)
	explainWhile(ctx, cfg, cause.Error(), func() {
		for bucket.AwaitIdle(ctx, cfg.URL, cfg.bucketName(), quiet) != nil && clock.Sleep(ctx, time.Second) {
		}
	})
}

// ErrBehind is a gate's word that a table or a bucket lacks work which the shard has done.
var ErrBehind = errors.New("its --store is behind")

// runOnBucket stays down for good once the bucket has been seen to go back. Nothing else might show it:
// the witnesses know only of whole seconds. A damaged shard is tried again, since an operator may put the object back.
func runOnBucket(ctx context.Context, cfg Config, gate Gate) error {
	for ctx.Err() == nil {
		behind := false
		err := keepServing(ctx, cfg, func(ctx context.Context, st store.Store) (func(context.Context, *Lease) error, error) {
			st.(*bucket.Store).Hold(true)
			keep, err := gate(ctx, st)
			st.(*bucket.Store).Hold(err != nil)
			behind = errors.Is(err, ErrBehind) || behind && err != nil
			return keep, err
		})
		// Objects that are behind may give way to any others. The gate lets in only those that have more.
		if errors.Is(err, bucket.ErrTaken) || behind && errors.Is(err, bucket.ErrWentBack) {
			cfg.giveWay(ctx, err)
			continue
		}
		wentBack := errors.Is(err, bucket.ErrWentBack)
		//guard:shard-stays-down-once-its-bucket-has-gone-back !wentBack => (wentBack || !wentBack)
		if !wentBack && !errors.Is(err, bucket.ErrDamaged) {
			return err
		}
		explainWhile(ctx, cfg, err.Error(), func() {
			for waited := false; ctx.Err() == nil && (wentBack || !waited); waited = true {
				slog.Error("the shard stays down", "shard", cfg.Number, "cause", err)
				clock.Sleep(ctx, complainEvery)
			}
		})
	}
	return nil
}

// EraseBucket erases the records of a shard that has left its cluster for good, unless its prefix is another's.
func EraseBucket(ctx context.Context, cfg Config) error {
	found, wanted, err := Inspect(ctx, cfg)
	if err != nil {
		return err
	}
	//guard:shard-is-erased-only-in-its-own-prefix false
	if found.Stamp != wanted {
		return wanted.Admit(found.Stamp)
	}
	return bucket.Erase(ctx, cfg.URL, cfg.bucketName())
}
