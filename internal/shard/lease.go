package shard

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/postgres"
)

// A copy of a data folder has the right stamp for the original's database. If both
// ran there, they would be one cluster whose two sets of workers fence each other.
// That gives no wrong answer, but it stalls bookings, and a test's become real.
//
// So a shard of an outside store holds a lease there, and does not start while
// another renews it. The lease also says where the store was, so that a copy of the
// folder can tell the original's store even while the original is stopped.
// No answer's being right rests on the lease or on its timing.

const (
	renewEvery = time.Second
	// leaseLapse is how long a lease must go unrenewed before it is taken.
	leaseLapse = 2500 * time.Millisecond
)

// ErrLeased means that a shard's outside store is being served by another process.
var ErrLeased = errors.New("another cluster is running on it, from a copy of this one's data folder or on another machine")

// ErrOriginal means that an outside store is not a copy, but the very one that a shard
// last ran on.
var ErrOriginal = errors.New("it is the very store that the cluster last ran on, and not a copy")

var (
	leaseKey    = []byte("holder")
	useKey      = []byte("use")
	bootKey     = []byte("boot")
	locationKey = []byte("location")
)

// A lease is one shard's hold on its outside store.
type lease struct {
	store     store.Store
	partition string
	holder    string // see Config.Holder
	location  string // see Config.location
	use       stamp.Use
	claim     store.Claim
	renewals  int
}

func newLease(st store.Store, cfg Config) *lease {
	return &lease{
		store: st, partition: stamp.Partition + "/" + strconv.Itoa(cfg.Number), holder: cfg.Holder,
		location: cfg.location(), use: stamp.Use{Instance: cfg.Instance},
	}
}

// CheckLease returns an error that wraps ErrLeased if the shard could not take its
// lease. With wantCopy it also returns ErrOriginal unless the store has been copied since
// the lease was last taken. It opens the store as the shard would.
func CheckLease(ctx context.Context, cfg Config, wantCopy bool) error {
	st, err := Open(ctx, cfg)
	if err != nil {
		return err
	}
	defer st.Close()
	l := newLease(st, cfg)
	if _, err := l.awaitLapse(ctx); err != nil || !wantCopy {
		return err
	}
	return l.checkCopied(ctx)
}

// checkCopied returns ErrOriginal if the store has the boot or the location that the lease
// was last taken under. A copy has neither.
func (l *lease) checkCopied(ctx context.Context) error {
	page, err := l.store.Read(ctx, store.Query{Partition: l.partition})
	for _, it := range page.Items {
		sameBoot := bytes.Equal(it.Key, bootKey) && string(it.Value) == fmt.Sprint(page.Boot)
		sameLocation := bytes.Equal(it.Key, locationKey) && l.location != "" && string(it.Value) == l.location
		if sameBoot || sameLocation {
			return ErrOriginal
		}
	}
	return err
}

// location names the shard's PostgreSQL database. It is empty for a DynamoDB table, whose
// boot lasts as long as the table does.
func (cfg Config) location() string {
	if cfg.scheme() != "postgres" {
		return ""
	}
	location, _ := postgres.Locate(cfg.URL) // a malformed URL opens no store
	return location
}

// awaitLapse returns the partition's counter, once nobody else holds the lease.
func (l *lease) awaitLapse(ctx context.Context) (store.Incarnation, error) {
	first, err := l.store.Read(ctx, store.Key(l.partition, leaseKey))
	if err != nil || len(first.Items) == 0 || bytes.HasPrefix(first.Items[0].Value, []byte(l.holder+" ")) {
		return first.Incarnation, err
	}
	select {
	case <-ctx.Done():
		return 0, ctx.Err()
	case <-time.After(leaseLapse):
	}
	second, err := l.store.Read(ctx, store.Key(l.partition, leaseKey))
	if err == nil && len(second.Items) > 0 && !bytes.Equal(first.Items[0].Value, second.Items[0].Value) {
		err = ErrLeased
	}
	return second.Incarnation, err
}

// take takes the lease, unless another holds it.
func (l *lease) take(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, leaseLapse+4*store.Timeout)
	defer cancel()
	counter, err := l.awaitLapse(ctx)
	if err != nil {
		return err
	}
	claim, err := l.store.Claim(ctx, store.Bid{Partition: l.partition, Incarnation: counter + 1, Token: rand.Uint64()})
	if err != nil {
		return err
	}
	last, err := l.lastUse(ctx)
	if err != nil {
		return err
	}
	l.claim, l.use = claim, last.Next(l.use.Instance)
	return l.renew(ctx, store.Item{Key: bootKey, Value: fmt.Append(nil, claim.Boot)}, store.Item{Key: locationKey, Value: []byte(l.location)})
}

// lastUse returns the use of the lease's last holder.
func (l *lease) lastUse(ctx context.Context) (stamp.Use, error) {
	page, err := l.store.Read(ctx, store.Key(l.partition, useKey))
	if err != nil || len(page.Items) == 0 {
		return stamp.Use{}, err
	}
	return stamp.DecodeUse(page.Items[0].Value), nil
}

func (l *lease) renew(ctx context.Context, also ...store.Item) error {
	ctx, cancel := context.WithTimeout(ctx, store.Timeout)
	defer cancel()
	l.renewals++
	value := fmt.Appendf(nil, "%s %d %d", l.holder, l.claim.Incarnation, l.renewals)
	l.use = l.use.Renewed()
	puts := append(also, store.Item{Key: leaseKey, Value: value}, store.Item{Key: useKey, Value: l.use.Encode()})
	return l.store.Write(ctx, l.claim, store.Batch{Puts: puts})
}

// keep renews the lease until ctx is done, or another has it. It rides out any
// failure of the store.
func (l *lease) keep(ctx context.Context) error {
	for tick := time.Tick(renewEvery); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-tick:
		}
		err := l.renew(ctx)
		if errors.Is(err, store.ErrFenced) || errors.Is(err, store.ErrRestarted) {
			err = l.take(ctx)
		}
		if errors.Is(err, ErrLeased) {
			return fmt.Errorf("its --store: %w", err)
		}
	}
}
