package server

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/keeper/provision"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// A keeper's process has four jobs beside its core, and a shard that hangs in one of
// them holds up none of the others. It follows the catalog, it provisions the new groups
// in its buckets and erases the deleted ones, and, if it staffs the catalog, it keeps the
// shards' copies of that up to date.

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

// repeat does a job until ctx is done. It logs the job's failure once that has lasted a while.
func repeat(ctx context.Context, now prompt, failure string, job func(context.Context) error) {
	const complainEvery = 10 * time.Second
	for complain := time.Now().Add(complainEvery); ; {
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
			return
		case <-now:
		case <-next:
		}
	}
}

// catalogJobs is what the jobs share.
type catalogJobs struct {
	*process
	shards  store.Shards
	catalog *catalog.Client
	copies  *catalog.Copies

	provisionNow, eraseNow, copyNow prompt
	followed                        []group.Group // what the core was last told, or nil
	provisioning, erasing           backlog
	// reinstated says that the catalog has been given what it may have forgotten, and has
	// answered ever since. It forgets only in a restore or an accepted loss, and both stop it.
	reinstated atomic.Bool
	savedIn    uint64 // the catalog's term in the last round of saveCopies, or 0 if that was not known
	settled    uint64 // the date up to which its entries have been reaffirmed
}

func (p *process) runCatalogJobs(ctx context.Context, c catalog.Courier, shards catalog.Shards, nodesPerWorker int) {
	j := &catalogJobs{process: p, shards: shards, copies: catalog.NewCopies(shards), provisionNow: newPrompt(), eraseNow: newPrompt(), copyNow: newPrompt()}
	j.catalog = catalog.NewClient(c, catalog.Config{NodesPerWorker: nodesPerWorker, Shards: shards, HaveRecords: provision.HaveRecords})
	var jobs sync.WaitGroup
	p.registry.Store(j.catalog)
	jobs.Go(func() { repeat(ctx, p.poked, "keeper cannot look for new groups", j.follow) })
	jobs.Go(func() { repeat(ctx, j.provisionNow, "keeper cannot create a new group's records", j.provision) })
	jobs.Go(func() { repeat(ctx, j.eraseNow, "keeper cannot erase a deleted group's records", j.erase) })
	jobs.Go(func() { repeat(ctx, j.copyNow, "keeper cannot keep the shards' copies of the catalog", j.saveCopies) })
	jobs.Wait()
}

// follow tells the core of the groups that may run. While the catalog does not
// answer, those are the ones in the shards' copies.
func (j *catalogJobs) follow(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 3*followEvery/2)
	defer cancel()
	err := j.catalog.Refresh(ctx)
	live := j.catalog.Known(catalog.Live)
	j.pending.Store(int64(len(j.catalog.Known(catalog.Pending))))
	if err != nil {
		j.reinstated.Store(false)
	}
	if err != nil && len(live) == 0 {
		return err
	}
	if j.followed == nil || !slices.EqualFunc(live, j.followed, func(a, b group.Group) bool { return a.ID == b.ID }) {
		j.followed = append([]group.Group{}, live...)
		j.runner.Post(func() { j.keeper.SetGroups(live) })
		j.copyNow.send()
	}
	if err == nil && len(j.catalog.Known(catalog.Pending)) > 0 {
		j.provisionNow.send()
	}
	if len(j.catalog.Known(catalog.Deleting)) > 0 {
		j.eraseNow.send()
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

// standInAfter is how long a keeper leaves a group's records to the keeper of its bucket,
// which may be cut off from a shard. Any number of keepers can create or erase them at once.
const standInAfter = 5 * time.Second

// A backlog says since when each group has been waiting for a job.
type backlog map[group.ID]time.Time

// due returns those of the waiting groups that are in the keeper's buckets, or have waited long.
func (j *catalogJobs) due(ctx context.Context, b *backlog, waiting []group.Group) ([]group.Group, error) {
	var overdue, others []group.Group
	next := backlog{}
	for _, g := range waiting {
		next[g.ID] = cmp.Or((*b)[g.ID], time.Now())
		if time.Since(next[g.ID]) > standInAfter {
			overdue = append(overdue, g)
		} else {
			others = append(others, g)
		}
	}
	*b = next
	own, err := j.own(ctx, others...)
	return append(own, overdue...), err
}

// provision creates the records of the pending groups that are due.
func (j *catalogJobs) provision(ctx context.Context) error {
	pending, err := j.due(ctx, &j.provisioning, j.catalog.Known(catalog.Pending))
	if err != nil || len(pending) == 0 {
		return err
	}
	created, err := Provision(ctx, j.catalog, shardDisks{j.shards, j.restored}, pending)
	if created > 0 {
		j.poked.send()
	}
	return err
}

// erase erases the deleted groups that are due, first those that hold a name.
func (j *catalogJobs) erase(ctx context.Context) error {
	const atOnce = 256
	deleted, err := j.due(ctx, &j.erasing, slices.Concat(j.catalog.Known(catalog.Deleting), j.catalog.Known(catalog.Deleted)))
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(deleted, atOnce) {
		err = cmp.Or(err, erase(ctx, j.catalog, j.shards, batch...))
	}
	return err
}

// saveCopies brings the copies up to date. First it ends a restore, or an acceptance of the
// catalog's loss that was cut short, by giving the catalog what only the copies have. Then it
// has the list overrule whatever else is left of the history that was given up.
func (j *catalogJobs) saveCopies(ctx context.Context) error {
	if own, err := j.own(ctx, group.Catalog); len(own) == 0 {
		j.reinstated.Store(false)
		return err
	}
	if err := j.catalog.Refresh(ctx); err != nil {
		return nil // which follow reports
	}
	term, err := j.term(ctx)
	if err != nil {
		return err
	}
	return j.saveCopiesIn(ctx, term)
}

// saveCopiesIn is saveCopies, once the catalog has answered. Its term is 0 if the keeper does not know it.
//
// What is saved counts as being on the disks, so a memory of another history must yield to them first, in Reinstate.
// A keeper that was paused may not have seen the catalog stop, but the catalog goes back only in a new term.
// To reinstate once too often costs only the reading.
func (j *catalogJobs) saveCopiesIn(ctx context.Context, term uint64) error {
	//guard:keeper-reinstates-in-each-term-before-it-saves-copies true
	sameTerm := term != 0 && term == j.savedIn
	j.savedIn = term
	if !j.reinstated.Swap(true) || !sameTerm {
		if err := j.catalog.Reinstate(ctx); err != nil {
			j.reinstated.Store(false)
			return err
		}
	}
	if err := j.settle(ctx); err != nil {
		slog.Debug("the catalog has yet to reaffirm its groups", "err", err)
	}
	if err := j.copies.Save(ctx, j.catalog.Entries()); err != nil {
		slog.Debug("a shard's copy of the catalog is behind", "err", err)
	}
	return nil
}

// settle has the entries reaffirmed that are older than the last restore, or the catalog's last accepted
// loss, which dates its term. Its index would not show either, since that leaps only at the next write.
func (j *catalogJobs) settle(ctx context.Context) error {
	term, err := j.term(ctx)
	date := max(term, uint64(j.restored))
	if err != nil || date == j.settled {
		return err
	}
	if err := j.catalog.Settle(ctx, date); err != nil {
		return err
	}
	j.settled = date
	return nil
}

// term returns the term of the catalog's leader, or 0 if the keeper knows of none.
func (j *catalogJobs) term(ctx context.Context) (uint64, error) {
	return store.Await(ctx, func(done func(uint64, error)) {
		j.runner.Post(func() { done(j.keeper.Term(group.Catalog), nil) })
	})
}
