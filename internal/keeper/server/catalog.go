package server

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// A keeper's process has three jobs beside its core, and a shard that hangs in one
// of them holds up neither of the others. It follows the catalog, it provisions the
// new groups in its buckets, and, if it staffs the catalog, it keeps the shards' copies
// of that up to date.

// followEvery is how often each job is done when nothing prompts it.
const followEvery = time.Second

// A prompt has a job done now.
type prompt chan struct{}

func newPrompt() prompt { return make(prompt, 1) }

func (p prompt) send() {
	select {
	case p <- struct{}{}:
	default:
	}
}

// repeat does a job until ctx is done or the catalog has contradicted itself. It
// logs the job's failure once that has lasted a while.
func (j *catalogJobs) repeat(ctx context.Context, now prompt, failure string, job func(context.Context) error) error {
	const complainEvery = 10 * time.Second
	for complain := time.Now().Add(complainEvery); j.catalog.Err() == nil; {
		next := time.After(followEvery)
		switch err := job(ctx); {
		case ctx.Err() != nil:
		case err == nil:
			complain = time.Now().Add(complainEvery)
		case time.Now().After(complain):
			slog.Warn(failure, "err", err)
			complain = time.Now().Add(complainEvery)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-now:
		case <-next:
		}
	}
	return j.catalog.Err() // a keeper cannot forget a group, but its successor starts afresh
}

// catalogJobs is what the three jobs share.
type catalogJobs struct {
	*process
	shards  store.Shards
	catalog *catalog.Client
	copies  *catalog.Copies

	provisionNow, copyNow prompt
	followed              int // how many groups the core has been told of
}

func (p *process) runCatalogJobs(ctx context.Context, c catalog.Courier, shards catalog.Shards, nodesPerWorker int) error {
	j := &catalogJobs{process: p, shards: shards, copies: catalog.NewCopies(shards), provisionNow: newPrompt(), copyNow: newPrompt(), followed: -1}
	j.catalog = catalog.NewClient(c, catalog.Config{NodesPerWorker: nodesPerWorker, Fallback: j.copies})
	jobs, ctx := errgroup.WithContext(ctx)
	jobs.Go(func() error { return j.repeat(ctx, p.poked, "keeper cannot look for new groups", j.follow) })
	jobs.Go(func() error {
		return j.repeat(ctx, j.provisionNow, "keeper cannot create a new group's records", j.provision)
	})
	jobs.Go(func() error {
		return j.repeat(ctx, j.copyNow, "keeper cannot read the shards' copies of the catalog", j.saveCopies)
	})
	return jobs.Wait()
}

// follow tells the core of the groups that may run. While the catalog does not
// answer, those are the ones in the shards' copies.
func (j *catalogJobs) follow(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 3*followEvery/2)
	defer cancel()
	_, err := j.catalog.List(ctx)
	provisioned, pending := j.catalog.Known()
	if err != nil && len(provisioned) == 0 || j.catalog.Err() != nil {
		return err
	}
	if len(provisioned) != j.followed {
		j.followed = len(provisioned)
		j.runner.Post(func() { j.keeper.SetGroups(provisioned) })
		j.copyNow.send()
	}
	if err == nil && len(pending) > 0 {
		j.provisionNow.send()
	}
	return err
}

// own returns those of the groups that are in the keeper's buckets.
func (j *catalogJobs) own(ctx context.Context, groups ...group.Group) ([]group.Group, error) {
	return store.Await(ctx, func(done func([]group.Group, error)) {
		j.runner.Post(func() {
			done(slices.DeleteFunc(groups, func(g group.Group) bool { return !j.keeper.Staffs(g.Crew) }), nil)
		})
	})
}

// provision creates the records of the pending groups in the keeper's buckets.
func (j *catalogJobs) provision(ctx context.Context) error {
	_, pending := j.catalog.Known()
	pending, err := j.own(ctx, pending...)
	if err != nil || len(pending) == 0 {
		return err
	}
	created, err := Provision(ctx, j.catalog, shardDisks{j.shards}, pending)
	if created > 0 {
		j.poked.send()
	}
	return err
}

// saveCopies reads the copies before it writes them, in case a disk has come back
// that knows of groups which the catalog has forgotten.
func (j *catalogJobs) saveCopies(ctx context.Context) error {
	if own, err := j.own(ctx, group.Catalog); len(own) == 0 {
		return err
	}
	if err := j.catalog.Recall(ctx); err != nil {
		return err
	}
	if _, err := j.catalog.List(ctx); err != nil {
		return nil // which follow reports
	}
	provisioned, _ := j.catalog.Known()
	if err := j.copies.Save(ctx, provisioned); err != nil {
		slog.Debug("a shard's copy of the catalog is behind", "err", err)
	}
	return nil
}
