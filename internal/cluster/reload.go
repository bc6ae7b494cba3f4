package cluster

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/cluster/topology"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/store"
)

// lookEvery, times the machines, is how long an unchanged cluster file is left alone, if that is over a second.
const lookEvery = 5 * time.Millisecond

// followFile takes up changes to the cluster file's machines. A file with a
// mistake is reported, and leaves all as it was. It is tried again, since what
// is wrong with it may be that other machines do not have it yet.
func (r *running) followFile(ctx context.Context) {
	var seen, taken []byte
	var complaint string
	for wait := time.Second; clock.Sleep(ctx, wait); {
		text, err := os.ReadFile(r.File)
		if wait = time.Second; slices.Equal(text, taken) {
			wait = max(wait, time.Duration(len(r.topology.Machines))*lookEvery)
		}
		steady := slices.Equal(text, seen) // half a file can be a valid one
		if seen = text; err != nil || !steady || slices.Equal(text, taken) {
			continue
		}
		switch err := r.reload(ctx); {
		case err == nil:
			taken, complaint = text, ""
		case err.Error() != complaint:
			taken, complaint = nil, err.Error()
			slog.Error("ignoring a change to the cluster file", "err", err)
		}
	}
}

func (r *running) reload(ctx context.Context) (err error) {
	next := *r.machine
	next.Machine = r.self
	if next.topology, _, err = next.survey(); err != nil {
		return err
	}
	if err := next.checkMinorities(ctx); err != nil {
		return err
	}
	if err := next.takePorts(); err != nil {
		return err
	}
	if err := r.checkMailMeets(next.mail()); err != nil {
		return err
	}
	if err := r.checkNoShardIsLeft(ctx, next.topology); err != nil {
		return err
	}
	if err := r.checkNoRecordIsLeft(ctx, next.topology); err != nil {
		return err
	}
	if err := next.checkNoDiskIsLeft(); err != nil {
		return err
	}
	// The seeds may all be gaining shards, so each gives its word before it has the others'.
	r.member.SetTopology(next.topology)
	if err := r.member.ConfirmShards(ctx); err != nil {
		return fmt.Errorf("this machine's new shards wait for a majority of the seeds: %w", err)
	}
	if err := r.shards.set(next.store(0)); err != nil {
		return err
	}
	if err := r.changeMail(next.mail()); err != nil {
		return err
	}
	r.machine = &next
	return r.apply()
}

// checkNoShardIsLeft returns an error if a change would drop a shard, or look for it elsewhere,
// while it answers where it is. One that does not answer may be replaced, or may never have existed.
func (r *running) checkNoShardIsLeft(ctx context.Context, next topology.Topology) error {
	hosts := next.Hosts(topology.Store)
	probes, ctx := errgroup.WithContext(ctx)
	for n, s := range r.topology.Servers[topology.Store] {
		if n < len(hosts) && hosts[n] == s.Host {
			continue
		}
		probes.Go(func() error {
			_, err := store.Await(ctx, func(done func(store.Page, error)) { r.shards.Read(n, store.Counter(stamp.Partition), done) })
			if err != nil {
				return nil
			}
			return fmt.Errorf("%s is running on %s, and the cluster would go on without its records: keep the machines with shards in their order and at their counts, and stop one before you replace it", s.ID(), s.Host)
		})
	}
	return probes.Wait()
}
