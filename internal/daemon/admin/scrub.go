package admin

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/store"
)

const (
	scrubPoll = 250 * time.Millisecond
	// Records are audited at this many bytes a second on each disk, and on all outside stores together.
	auditRate = 25 << 20
)

// scrub has some partitions, by shard, read through from now on, and fails unless they are whole. It returns the boot
// under which each disk did so, or 0 for an outside store. What else a disk has lost is then among its doubts.
func (s *Server) scrub(ctx context.Context, records map[int][]string) (map[int]store.Boot, error) {
	var mu sync.Mutex
	boots := map[int]store.Boot{}
	scrubs, ctx := errgroup.WithContext(ctx)
	for _, server := range s.Topology().Servers[topology.Store] {
		n := server.Number
		if records[n] == nil {
			continue
		}
		order := shard.AuditOrder{Partitions: records[n], BytesPerSecond: auditRate}
		if s.outsideStore(n) != "" {
			order.BytesPerSecond /= len(records)
		}
		scrubs.Go(func() error {
			boot, err := s.scrubShard(ctx, server.Control, order)
			if err != nil {
				return fmt.Errorf("%s could not be read through: %w", server.ID(), err)
			}
			mu.Lock()
			defer mu.Unlock()
			boots[n] = boot
			return nil
		})
	}
	return boots, scrubs.Wait()
}

// scrubShard waits for an audit, and for a scrub of the shard's disk if it has one, for as long as the shard answers.
func (s *Server) scrubShard(ctx context.Context, addr string, order shard.AuditOrder) (store.Boot, error) {
	ask := func(method, path string) (shard.Doubts, error) {
		ctx, cancel := context.WithTimeout(ctx, 5*patience)
		defer cancel()
		return call[shard.Doubts](s.Control, method, path, nil)(ctx, addr)
	}
	audited := make(chan error, 1)
	go func() {
		found, err := call[shard.Doubts](s.Control, http.MethodPost, shard.AuditPath, order)(ctx, addr)
		if err == nil && len(found.Damaged) > 0 {
			err = fmt.Errorf("it has lost part of %s, which is not yet repaired", found.Damaged[0])
		}
		audited <- err
	}()
	first, err := ask(http.MethodPost, shard.ScrubPath)
	for now, auditing := first, true; err == nil && (now.Scrubbing || auditing); {
		select {
		case err = <-audited:
			auditing = false
		case <-time.After(scrubPoll):
			now, err = ask(http.MethodGet, shard.DoubtsPath)
		}
	}
	return first.Boot, err
}
