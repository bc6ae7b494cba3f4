package shard

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/dynamo"
)

// CodeStaysDown is the code of the problem with which a shard's control port answers
// every call while the shard will not serve. The problem's detail says why.
const CodeStaysDown = "stays_down"

// VigilPath is where the control port of a shard that stays down answers with its [Vigil], if it has one.
const VigilPath = "/v1/vigil"

// A Vigil is the error of a gate that waits for nothing but silent seeds. A warrant for their shards would end it.
type Vigil struct {
	Why    string     `json:"why"`
	Shards []int      `json:"shards"` // of those seeds
	Boot   store.Boot `json:"boot,string"`
	Lost   bool       `json:"lost,omitempty"` // the disk is known to be empty or behind
}

func (v *Vigil) Error() string { return v.Why }

// A Gate returns an error while an open store may not serve. Otherwise it returns what must
// run for as long as the store does: that renews the lease, and ends the run by failing.
type Gate func(context.Context, store.Store) (keep func(context.Context, *Lease) error, err error)

// await tries the gate until it is passed, or ctx is done.
func (gate Gate) await(ctx context.Context, cfg Config, st store.Store) (keep func(context.Context, *Lease) error, passed bool) {
	complain := time.Now().Add(3 * time.Second) // the machines that it needs may be just behind
	var explainer explainer                     // which answers during the tries too, since one may take seconds
	defer explainer.stop()
	for wait := 20 * time.Millisecond; ; wait = min(wait*3/2, 500*time.Millisecond) {
		keep, err := gate(ctx, st)
		if err == nil || ctx.Err() != nil {
			return keep, err == nil
		}
		if time.Now().After(complain) {
			slog.Error("the shard stays down", "shard", cfg.Number, "cause", err)
			complain = time.Now().Add(complainEvery)
		}
		vigil, _ := errors.AsType[*Vigil](err)
		explainer.vigil.Store(vigil)
		explainer.say(ctx, cfg, err.Error())
		clock.Sleep(ctx, wait)
	}
}

// withBucket keeps a shard down while its table's bucket is another's, whose sweeps would delete its values.
// The bucket is taken last, so that a table which the gate refuses does not keep the right one out.
func (gate Gate) withBucket(table *dynamo.Store) Gate {
	return func(ctx context.Context, st store.Store) (func(context.Context, *Lease) error, error) {
		if err := table.CheckBucket(ctx); err != nil {
			return nil, err
		}
		keep, err := gate(ctx, st)
		if err != nil {
			return nil, err
		}
		return keep, table.TakeBucket(ctx)
	}
}

// lacksStamp reports whether an error means that nobody can say whose records a folder has.
func lacksStamp(err error) bool {
	return errors.Is(err, codec.ErrDamaged) || errors.Is(err, stamp.ErrOlder)
}

// An explainer has the control port say why the shard is down, from its first say until it is stopped.
type explainer struct {
	why     atomic.Value
	vigil   atomic.Pointer[Vigil]
	serving sync.WaitGroup
	cancel  context.CancelFunc
}

func (e *explainer) say(ctx context.Context, cfg Config, why string) {
	if e.why.Swap(why) != nil {
		return
	}
	ctx, e.cancel = context.WithCancel(ctx)
	explain := http.NewServeMux()
	explain.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if vigil := e.vigil.Load(); vigil != nil && r.URL.Path == VigilPath {
			httpjson.Answer(w, vigil)
			return
		}
		httpjson.Refuse(w, http.StatusServiceUnavailable, CodeStaysDown, e.why.Load().(string))
	})
	e.serving.Go(func() { httpjson.Serve(ctx, cfg.Control, cfg.ControlSecurity, explain) }) // the log says it too
}

func (e *explainer) stop() {
	if e.cancel != nil {
		e.cancel()
		e.serving.Wait()
	}
}

// explainWhile says why the shard is down until wait returns.
func explainWhile(ctx context.Context, cfg Config, why string, wait func()) {
	var e explainer
	defer e.stop()
	e.say(ctx, cfg, why)
	wait()
}
