package shard

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/ferrybook/mayfly/internal/stamp"
	"github.com/ferrybook/mayfly/store"
)

// A copy of a data folder has the right stamp for the original's database. If both
// ran there, they would be one cluster whose two sets of workers fence each other.
// That gives no wrong answer, but it stalls bookings, and a test's become real.
//
// So a shard of an outside store holds a lease there, and does not start while
// another renews it. Nothing's safety rests on the lease or on its timing.

const (
	renewEvery = time.Second
	// leaseLapse is how long a lease must go unrenewed before it is taken.
	leaseLapse = 2500 * time.Millisecond
)

// ErrLeased means that a shard's outside store is being served by another process.
var ErrLeased = errors.New("another cluster is running on it, from a copy of this one's data folder or on another machine")

var (
	leaseKey    = []byte("holder")
	instanceKey = []byte("instance")
)

// A lease is one shard's hold on its outside store.
type lease struct {
	store     store.Store
	partition string
	holder    string // see Config.Holder
	instance  string
	claim     store.Claim
	renewals  int
}

func newLease(st store.Store, cfg Config) *lease {
	return &lease{store: st, partition: stamp.Partition + "/" + strconv.Itoa(cfg.Number), holder: cfg.Holder, instance: cfg.Instance}
}

// CheckLease returns an error that wraps ErrLeased if the shard could not take its
// lease. It opens the store as the shard would.
func CheckLease(ctx context.Context, cfg Config) error {
	st, err := Open(ctx, cfg)
	if err != nil {
		return err
	}
	defer st.Close()
	_, err = newLease(st, cfg).awaitLapse(ctx)
	return err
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
	l.claim = claim
	return l.renew(ctx)
}

// lastInstance returns the instance of the lease's last holder, or "" if it has had none.
func (l *lease) lastInstance(ctx context.Context) (string, error) {
	page, err := l.store.Read(ctx, store.Key(l.partition, instanceKey))
	if err != nil || len(page.Items) == 0 {
		return "", err
	}
	return string(page.Items[0].Value), nil
}

func (l *lease) renew(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, store.Timeout)
	defer cancel()
	l.renewals++
	value := fmt.Appendf(nil, "%s %d %d", l.holder, l.claim.Incarnation, l.renewals)
	puts := []store.Item{{Key: leaseKey, Value: value}, {Key: instanceKey, Value: []byte(l.instance)}}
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
