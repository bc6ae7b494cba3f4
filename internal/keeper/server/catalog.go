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
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// A keeper's process has several jobs beside its core, and a shard that hangs in one of them holds up none of the
// others. It follows the catalog. In its buckets it provisions new groups, finishes successions, and erases what
// has been deleted. If it staffs the catalog, it keeps the shards' copies of that up to date. Any keeper sees to it that they show a move.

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

	provisionNow, succeedNow, eraseNow, copyNow prompt
	followed                                    []group.Group // what the core was last told, or nil
	provisioning, erasing                       backlog
	inHand                                      sync.Map // the IDs of the successors for which a step is being taken

	spreadNow     prompt
	moved, spread atomic.Uint64 // the highest revision of a group that has moved: as followed, and as every copy has been given
}

func (p *process) runCatalogJobs(ctx context.Context, c catalog.Courier, shards catalog.Shards) {
	j := &catalogJobs{process: p, shards: shards, copies: catalog.NewCopies(shards)}
	j.provisionNow, j.succeedNow, j.eraseNow, j.copyNow = newPrompt(), newPrompt(), newPrompt(), newPrompt()
	j.spreadNow = newPrompt()
	j.catalog = catalog.NewClient(c, catalog.Config{Cluster: p.cluster, Shards: shards})
	var jobs sync.WaitGroup
	p.registry.Store(j.catalog)
	jobs.Go(func() { repeat(ctx, p.poked, "keeper cannot look for new groups", j.follow) })
	jobs.Go(func() { repeat(ctx, j.provisionNow, "keeper cannot create a new group's records", j.provision) })
	jobs.Go(func() { repeat(ctx, j.eraseNow, "keeper cannot erase a deleted group's records", j.erase) })
	jobs.Go(func() { repeat(ctx, j.copyNow, "keeper cannot keep the shards' copies of the catalog", j.saveCopies) })
	//guard:keeper-gives-copies-the-moves-that-it-acts-on skip
	jobs.Go(func() {
		repeat(ctx, j.spreadNow, "keeper cannot tell the shards that routes have moved", j.spreadMoves)
	})
	versions := &raiser{catalog: j.catalog, courier: c, raised: map[group.ID]bool{}}
	jobs.Go(func() {
		repeat(ctx, nil, "keeper cannot give a route back its upgrade", func(ctx context.Context) error {
			own, err := j.own(ctx, j.waiting(versions.mayBeBehind)...)
			return cmp.Or(err, versions.raise(ctx, own))
		})
	})
	for range 2 { // since one may be copying for minutes
		var waiting backlog
		jobs.Go(func() {
			repeat(ctx, j.succeedNow, "keeper cannot finish a succession", func(ctx context.Context) error { return j.succeed(ctx, &waiting) })
		})
	}
	jobs.Wait()
}

// follow tells the core of the groups that may run. While the catalog does not
// answer, those are the ones in the shards' copies.
func (j *catalogJobs) follow(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 3*followEvery/2)
	defer cancel()
	err := j.catalog.Refresh(ctx)
	entries := j.catalog.Entries()
	live := slices.DeleteFunc(catalog.Groups(entries, catalog.Live), func(g group.Group) bool { return g.Crew == group.Catalog.Crew })
	j.pending.Store(int64(len(catalog.Groups(entries, catalog.Pending, catalog.Live)) - len(live)))
	for i := range live {
		live[i].Floor = max(live[i].Floor, state.Floor(uint64(j.restored)))
	}
	if err != nil && len(live) == 0 {
		return err
	}
	if j.followed == nil || !slices.EqualFunc(live, j.followed, func(a, b group.Group) bool { return a.ID == b.ID && a.Moves == b.Moves }) {
		j.followed = append([]group.Group{}, live...)
		j.runner.Post(func() { j.keeper.SetGroups(live) })
		j.copyNow.send()
		j.noteMoves(entries)
	}
	if err == nil && len(j.catalog.Known(catalog.Pending)) > 0 {
		j.provisionNow.send()
		j.succeedNow.send()
	}
	if len(j.waiting(hasGarbage)) > 0 {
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

// standInForCopyAfter is the same for a succession, in which each keeper that stands in may copy a whole log.
const standInForCopyAfter = 20 * time.Second

// waiting returns the groups whose entries call for a job.
func (j *catalogJobs) waiting(calls func(catalog.Entry) bool) (groups []group.Group) {
	for _, e := range j.catalog.Entries() {
		if calls(e) {
			groups = append(groups, e.Group)
		}
	}
	return groups
}

// A backlog says since when each group has been waiting for a job.
type backlog map[group.ID]time.Time

// due returns those of the waiting groups that are in the keeper's buckets, or have waited long.
func (j *catalogJobs) due(ctx context.Context, b *backlog, patience time.Duration, waiting []group.Group) ([]group.Group, error) {
	var overdue, others []group.Group
	next := backlog{}
	for _, g := range waiting {
		next[g.ID] = cmp.Or((*b)[g.ID], time.Now())
		if time.Since(next[g.ID]) > patience {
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
	isNew := func(e catalog.Entry) bool { return e.Stage == catalog.Pending && !e.Succeeding() }
	pending, err := j.due(ctx, &j.provisioning, standInAfter, j.waiting(isNew))
	if err != nil || len(pending) == 0 {
		return err
	}
	created, err := Provision(ctx, j.catalog, shardDisks{j.shards, j.catalog}, withFloors(ctx, j.catalog, j.shards, j.restored, pending))
	if created > 0 {
		j.poked.send()
	}
	return err
}

// erase erases the deleted routes and dropped predecessors that are due, first those that hold a name.
func (j *catalogJobs) erase(ctx context.Context) error {
	const atOnce = 256
	later := j.waiting(func(e catalog.Entry) bool { return hasGarbage(e) && e.Stage != catalog.Deleting })
	deleted, err := j.due(ctx, &j.erasing, standInAfter, slices.Concat(j.catalog.Known(catalog.Deleting), later))
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(deleted, atOnce) {
		err = cmp.Or(err, erase(ctx, j.catalog, j.shards, batch...))
	}
	return err
}

// saveCopies brings the copies up to date.
func (j *catalogJobs) saveCopies(ctx context.Context) error {
	if own, err := j.own(ctx, group.Catalog); len(own) == 0 {
		return err
	}
	snapshot, err := j.catalog.Snapshot(ctx)
	if err != nil {
		return nil // which follow reports
	}
	if err := j.copies.Save(ctx, snapshot); err != nil {
		slog.Debug("a shard's copy of the catalog is behind", "err", err)
	}
	return nil
}
