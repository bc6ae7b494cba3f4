package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/cluster/topology"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/store"
)

const (
	scrubPoll = 250 * time.Millisecond
	// Outside stores are read at this many bytes a second in all, a page and a few records of each shard at a time.
	outsideScrubRate    = 25 << 20
	outsideScrubPage    = 256 << 10
	outsideScrubRecords = 4
)

// scrub has some partitions, by shard, read through from now on. It returns the boot under which
// each disk did so, or 0 for an outside store. What a disk has lost is then among its doubts.
func (s *Server) scrub(ctx context.Context, records map[int][]string) (map[int]store.Boot, error) {
	var mu sync.Mutex
	boots, pace := map[int]store.Boot{}, rate.NewLimiter(outsideScrubRate, outsideScrubRate)
	scrubs, ctx := errgroup.WithContext(ctx)
	for _, server := range s.Topology().Servers[topology.Store] {
		n := server.Number
		if records[n] == nil {
			continue
		}
		scrubs.Go(func() (err error) {
			var boot store.Boot
			if s.outsideStore(n) == "" {
				boot, err = s.scrubDisk(ctx, server.Control)
			} else {
				err = s.readRecords(ctx, n, records[n], pace)
			}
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

func (s *Server) scrubDisk(ctx context.Context, addr string) (store.Boot, error) {
	ask := func(method, path string) (shard.Doubts, error) {
		ctx, cancel := context.WithTimeout(ctx, 5*patience)
		defer cancel()
		return call[shard.Doubts](s.Control, method, path, nil)(ctx, addr)
	}
	first, err := ask(http.MethodPost, shard.ScrubPath)
	for now := first; err == nil && now.Scrubbing; now, err = ask(http.MethodGet, shard.DoubtsPath) {
		clock.Sleep(ctx, scrubPoll)
	}
	return first.Boot, err
}

// readRecords is the scrub of a shard that has no disk of its own.
func (s *Server) readRecords(ctx context.Context, shard int, partitions []string, pace *rate.Limiter) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(outsideScrubRecords)
	for _, partition := range partitions {
		reads.Go(func() error {
			for q := (store.Query{Partition: partition, MaxBytes: outsideScrubPage}); ; {
				page, err := store.Await(ctx, func(done func(store.Page, error)) { s.Shards.Read(shard, q, done) })
				if err != nil {
					return err
				}
				if slices.ContainsFunc(page.Items, func(it store.Item) bool { return string(it.Value) == store.LostValue }) {
					return errors.New("it has lost a value of " + partition)
				}
				if err := pace.WaitN(ctx, min(page.Size(), pace.Burst())); err != nil || !page.More {
					return err
				}
				q.From = store.After(page.Items[len(page.Items)-1].Key)
			}
		})
	}
	return reads.Wait()
}
