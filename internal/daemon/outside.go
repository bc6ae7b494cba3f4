package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"golang.org/x/time/rate"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/store/bucket"
	"github.com/ferrybook/mayfly/store/postgres"
)

// firstStartPatience is how long a machine that has never run waits for an outside
// service. That may be starting beside it, but its address may just as well be mistyped.
const firstStartPatience = 15 * time.Second

// awaitService repeats a check for as long as it fails because an outside service is away or busy.
func (m *machine) awaitService(ctx context.Context, check func(context.Context) error) error {
	complaints := rate.Sometimes{Interval: 30 * time.Second}
	for began := time.Now(); ; clock.Sleep(ctx, 500*time.Millisecond) {
		err := check(ctx)
		mayPass := isUnavailable(err) || m.hasServed() && bucket.IsDenied(err) // its key may be about to be renewed
		if !mayPass || ctx.Err() != nil || !m.hasServed() && time.Since(began) > firstStartPatience {
			return err
		}
		complaints.Do(func() { slog.Warn("waiting for an outside service", "cause", err) })
	}
}

// CheckBuckets returns an error unless each s3:// URL of a --store can hold a cluster's records.
func CheckBuckets(ctx context.Context, stores []string) error {
	for _, url := range (&Settings{Stores: stores}).storeURLs() {
		if storeKind(url) != "s3" {
			continue
		}
		if err := bucket.Check(ctx, url); err != nil {
			return fmt.Errorf("--store: %w", err)
		}
	}
	return nil
}

func isUnavailable(err error) bool {
	_, dial := errors.AsType[*net.OpError](err)
	_, lookup := errors.AsType[*net.DNSError](err)
	return dial || lookup || errors.Is(err, context.DeadlineExceeded) || postgres.IsUnavailable(err) ||
		err != nil && retry.NewStandard().IsErrorRetryable(err)
}

// hasServed reports whether the data folder has been part of a running cluster.
func (m *machine) hasServed() bool {
	card, _ := datadir.ReadCard(m.Data)
	return card.LastInstance != ""
}
