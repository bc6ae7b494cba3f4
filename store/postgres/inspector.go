package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/ferrybook/mayfly/internal/base/clock"
)

// inspectEvery is how often a standby's settings are read, and how long it has to show them.
const inspectEvery = 2 * time.Second

// An inspector reads the settings of the standbys that the URL names, of which the primary shows nothing. It does
// so whenever one attaches, and then now and again. One that does not answer is taken to be as it last was.
type inspector struct {
	cfg *pgx.ConnConfig

	mu      sync.Mutex
	noted   []string       // as in the last arrangement
	senders map[int]string // likewise
	faults  map[int]fault  // by a server's place in the URL
}

// A fault is an unsafe setting of a noted standby.
type fault struct {
	standby arrangement // has only what shows its name
	err     error
}

// judge returns an error if one of an arrangement's standbys could lose what it confirms.
func (in *inspector) judge(ctx context.Context, a arrangement) error {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !slices.Equal(in.noted, a.Note.Names) || !maps.Equal(in.senders, a.Senders) {
		in.noted, in.senders = a.Note.Names, a.Senders
		in.inspect(ctx)
	}
	return in.fault()
}

func (in *inspector) fault() error {
	if len(in.faults) == 0 {
		return nil
	}
	return in.faults[slices.Min(slices.Collect(maps.Keys(in.faults)))].err
}

// watch withdraws the approval whenever a standby is at fault, until ctx is done.
func (in *inspector) watch(ctx context.Context, approved *atomic.Pointer[approval]) {
	for clock.Sleep(ctx, inspectEvery) {
		if a := approved.Load(); a.text != "" && !a.hasStandby {
			continue
		}
		in.mu.Lock()
		if in.inspect(ctx); in.fault() != nil {
			approved.Store(&approval{})
		}
		in.mu.Unlock()
	}
}

func (in *inspector) inspect(ctx context.Context) {
	if in.faults == nil {
		in.faults = map[int]fault{}
	}
	maps.DeleteFunc(in.faults, func(_ int, f fault) bool { return !slices.ContainsFunc(in.noted, f.standby.streamedAs) })
	if len(in.noted) == 0 || len(in.senders) == 0 || !namesSeveralServers(in.cfg) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, inspectEvery)
	defer cancel()
	servers := eachServer(in.cfg)
	found, errs := make([]fault, len(servers)), make([]error, len(servers))
	var looks sync.WaitGroup
	for i, server := range servers {
		looks.Go(func() { found[i], errs[i] = findFault(ctx, server, in.noted) })
	}
	looks.Wait()
	for i, f := range found {
		if f.err != nil {
			in.faults[i] = f
		} else if errs[i] == nil {
			delete(in.faults, i)
		}
	}
}

// findFault returns one that a server has, if that is among some standbys.
func findFault(ctx context.Context, server *pgx.ConnConfig, standbys []string) (fault, error) {
	c, err := pgx.ConnectConfig(ctx, server)
	if err != nil {
		return fault{}, err
	}
	defer c.Close(ctx)
	var a arrangement
	var setting string
	const sql = "SELECT current_setting('cluster_name'), " + streamedAsSQL + `, CASE
		WHEN current_setting('fsync') = 'off' THEN 'fsync = off'
		WHEN current_setting('data_sync_retry') = 'on' THEN 'data_sync_retry = on'
		ELSE ` + targetSQL + " END WHERE pg_is_in_recovery()"
	err = c.QueryRow(ctx, sql, unprepared).Scan(&a.Name, &a.slot, &a.application, &setting)
	if errors.Is(err, pgx.ErrNoRows) || err == nil && (setting == "" || !slices.ContainsFunc(standbys, a.streamedAs)) {
		return fault{}, nil
	}
	if err != nil {
		return fault{}, err
	}
	return fault{a, fmt.Errorf("the standby at %s:%d has %s, so a failover to it could lose the commits that it confirms", server.Host, server.Port, setting)}, nil
}
