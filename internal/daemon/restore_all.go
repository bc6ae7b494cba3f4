package daemon

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/base/s3url"
	"github.com/ferrybook/mayfly/internal/daemon/backup"
	"github.com/ferrybook/mayfly/internal/daemon/instance"
	"github.com/ferrybook/mayfly/internal/daemon/keyring"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
)

const (
	// restorePoll is how often a machine is asked how its restore goes.
	restorePoll = 250 * time.Millisecond
	// restartPatience is how long one may be silent, as it starts again, before the command gives up.
	restartPatience = time.Minute
)

// RestoreAll has every machine of the cluster file restore itself from a backup that all can read, and founds
// the new cluster. They must be waiting for that, with empty folders. If it is cut short, it can be repeated.
func RestoreAll(ctx context.Context, s Settings, where string, o RestoreOptions) (b backup.Manifest, cluster string, err error) {
	if b, err = backup.ReadManifest(ctx, where); err != nil {
		return b, "", err
	}
	if b.Outside() != "" || b.HasDatabases() { // each machine has things to say of those, which the operator must hear before a founding
		return b, "", errors.New("--all is for shards on their own disks: with a bucket, PostgreSQL or DynamoDB, run `mayfly restore` on each machine")
	}
	if !s3url.Is(where) {
		if where, err = filepath.Abs(where); err != nil {
			return b, "", err
		}
	}
	specs, err := s.fileSpecs()
	if err != nil {
		return b, "", err
	} else if s.SecretFile == "" {
		return b, "", errNoSecret
	}
	secret, err := keyring.ReadSecret(s.SecretFile)
	if err != nil {
		return b, "", err
	}
	control, err := httpjson.NewFleetClient(keyring.New(secret, s.TLS).Link("control").Client())
	if err != nil {
		return b, "", err
	}
	defer control.Close()

	at := &ports{basePort: s.BasePort}
	each := func(step func(context.Context, restoree) error) error {
		steps, ctx := errgroup.WithContext(ctx)
		for _, spec := range specs {
			steps.Go(func() error {
				if err := step(ctx, restoree{control, spec.Host, at.of(spec.Host, 0), b.Origin()}); err != nil {
					return fmt.Errorf("%s: %w", spec.Host, err)
				}
				return nil
			})
		}
		return steps.Wait()
	}
	if err := each(func(ctx context.Context, m restoree) error { return m.check(ctx) }); err != nil {
		return b, "", fmt.Errorf("%w. Every machine must run `mayfly up` with an empty data folder. Nothing was changed", err)
	}
	order := restoreOrder{rand.Text(), where, b.Origin(), o}
	if err := each(func(ctx context.Context, m restoree) error { return m.restore(ctx, order) }); err != nil {
		return b, "", fmt.Errorf("%w. No cluster was founded. Once that is mended, run this again on %s", err, where)
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if cluster, err = instance.AskToFound(ctx, control, at.of(specs[0].Host, 0), o.Founding); err != nil {
		return b, "", fmt.Errorf("every machine is restored, and `mayfly init` is still to be run: %w", err)
	}
	return b, cluster, nil
}

// A restoree is a machine that is to have an origin.
type restoree struct {
	control       *httpjson.Client
	host, address string
	origin        stamp.Origin
}

func (m restoree) call(ctx context.Context, method string, order any) (s restoreState, _ error) {
	ctx, cancel := context.WithTimeout(ctx, storePatience)
	defer cancel()
	err := m.control.Do(ctx, method, m.address, restorePath, order, &s)
	if err == nil && s.Host != m.host {
		err = fmt.Errorf("its address leads to %s", s.Host)
	}
	return s, err
}

func (m restoree) objection(s restoreState) error {
	switch {
	case s.Cluster != "":
		return fmt.Errorf("it belongs to cluster %s", s.Cluster)
	case s.Origin != stamp.Origin{} && s.Origin != m.origin:
		return fmt.Errorf("it has been %v, which is not this backup", s.Origin)
	}
	return nil
}

func (m restoree) check(ctx context.Context) error {
	s, err := m.call(ctx, http.MethodGet, nil)
	return cmp.Or(err, m.objection(s))
}

// restore repeats the order until it has been carried out, since a machine that is started again has forgotten it.
func (m restoree) restore(ctx context.Context, order restoreOrder) error {
	for heard := time.Now(); ; {
		s, err := m.call(ctx, http.MethodPost, order)
		switch {
		case err != nil && time.Since(heard) > restartPatience:
			return err
		case err != nil:
		case m.objection(s) != nil || s.Origin == m.origin:
			return m.objection(s)
		case s.Order == order.ID && s.Failure != "":
			return errors.New(s.Failure)
		default:
			heard = time.Now()
		}
		if !clock.Sleep(ctx, restorePoll) {
			return ctx.Err()
		}
	}
}
