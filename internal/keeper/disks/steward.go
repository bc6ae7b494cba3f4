// Package disks makes the disks agree with the catalog. It is the half of a keeper that does not deal with workers.
//
// It follows the catalog, and tells the keeper which groups may run. It creates new groups' records, finishes
// successions, moves records between shards, erases what is no longer needed, and keeps the shards' copies of the catalog.
//
// Each job compares entries with what it observes, and takes one step. It keeps nothing between steps, so any
// steward can take the next, and several can take the same. The jobs are tasks on the keeper's loop: a
// shard that hangs in one holds up no other, and the simulator runs them as they are.
package disks

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/keeper/reach"
	"github.com/ferrybook/mayfly/internal/loop/task"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/records"
)

// A Keeper is the other half. *keeper.Keeper is one.
type Keeper interface {
	UpdateGroups(changed []group.Group, gone []group.ID)
	Staffs(group.Crew) bool
	Place(group.Group)
	Reaches(g group.Group, shard int) bool
	Hurry([]group.ID)
	KeepsOut(group.Slot) bool
}

// Options are what a Steward needs.
type Options struct {
	Tasks       *task.Pool
	Keeper      Keeper
	Reach       *reach.Table // the keeper's
	Shards      catalog.Shards
	GroupClient catalog.GroupClient // it waits as a task does
	Catalog     *catalog.Client     // over those two, and used by nobody else
	Logger      *slog.Logger

	// MoveAfter is how long a shard may be silent before its records are rebuilt on others. With 0, only a drain moves any.
	MoveAfter time.Duration
	// Awake, if set, returns the groups that are, and whether the keeper knows that the others sleep.
	Awake func() ([]group.Group, bool)
	// Databases is as in [planner.Cluster].
	Databases int
	// Room, if set, returns the bytes that moves may bring to those shards that have a limit, or nil if nobody says. It waits as a task does.
	Room func(context.Context) map[int]int64
	// Bandwidth is the bytes a second that copies may read and write, or 0 for a worker's usual.
	Bandwidth float64

	// Restored is the date of a stored cluster's last restore, if that kept the cluster's ID. Its floor is in no entry.
	Restored int64
}

// A Steward is what the jobs share. Its methods must be called within a turn of its loop.
type Steward struct {
	Options
	copies *catalog.Copies

	followNow, provisionNow, eraseNow, copyNow, spreadNow task.Signal
	succeedNow                                            [2]task.Signal // two, since one job may be copying for minutes

	followed              *catalog.List // what the keeper was last told of, or nil
	numbers               numbers       // for the registry
	eras                  state.Eras    // as of followed
	saved                 saved
	pending               int
	provisioning, erasing backlog
	inHand                map[group.ID]bool // the successors for which a step is being taken
	moved, spread         catalog.Revision  // the highest of a group that has moved: as followed, and as every copy has been given

	// See silence.go.
	vigils          []vigil       // by shard
	watched, sawAll time.Duration // when the last round of reads began, and the last to every shard, or 0

	// See plan.go and weigh.go.
	weights                map[group.ID]weighing
	weighed, weighedBefore time.Duration
	awake                  int            // groups, at the last weighing
	unweighed              bool           // it has left out a sleeper of unknown size
	loaded                 []group.Number // those that had a load then
	reweighed              int            // counts the changes to weights
	free                   map[int]int64
	unready                map[group.ID]time.Duration // until when
	expected               []catalog.Entry            // those with a record coming at the last plan
	shunned                map[int]time.Duration      // until when
	paidUntil              time.Duration              // the moves that have begun take up the time until then
	inVain                 emptyPlan
	stuck                  error

	// See moves.go.
	prepareNow, switchNow task.Signal
	copier                records.Copier
	arrivals              map[arrivalKey]*arrival
	copying               int
	finishing, sweeping   backlog

	Totals keeper.MoveTotals
}

// Start starts the jobs. They end with their pool.
func Start(opt Options) *Steward {
	s := &Steward{Options: opt, copies: catalog.NewCopies(opt.Shards), inHand: map[group.ID]bool{}}
	s.repeat(&s.followNow, "keeper cannot look for new groups", s.follow)
	s.Tasks.Go(s.takeFirstList)
	s.repeat(&s.provisionNow, "keeper cannot create a new group's records", s.provision)
	s.repeat(&s.eraseNow, "keeper cannot erase a deleted group's records", s.erase)
	s.repeat(&s.copyNow, "keeper cannot keep the shards' copies of the catalog", s.saveCopies)
	//guard:keeper-gives-copies-the-moves-that-it-acts-on skip
	s.repeat(&s.spreadNow, "keeper cannot tell the shards that routes have moved", s.spreadMoves)
	s.free, s.unready, s.shunned = map[int]int64{}, map[group.ID]time.Duration{}, map[int]time.Duration{}
	s.weights = map[group.ID]weighing{}
	s.copier = records.NewCopier(opt.Tasks.Loop, opt.Bandwidth)
	s.repeat(new(task.Signal), "keeper cannot note which shards are silent", s.watch)
	s.repeat(new(task.Signal), "keeper cannot begin to move a record", s.plan)
	s.repeat(&s.prepareNow, "keeper cannot prepare a new record", s.prepare)
	s.repeat(&s.switchNow, "keeper cannot switch a route to a new record", s.switchMoves)
	s.repeat(new(task.Signal), "keeper cannot finish a move", s.finishMoves)
	s.repeat(new(task.Signal), "keeper cannot erase a record that has been moved", s.sweep)
	versions := &raiser{catalog: s.Catalog, groupClient: s.GroupClient, raised: map[group.ID]bool{}}
	s.repeat(new(task.Signal), "keeper cannot give a route back its upgrade", func(ctx context.Context) error {
		return versions.raise(ctx, s.own(s.waiting(versions.mayBeBehind)))
	})
	for i := range s.succeedNow {
		var waiting backlog
		s.repeat(&s.succeedNow[i], "keeper cannot finish a succession", func(ctx context.Context) error { return s.succeed(ctx, &waiting) })
	}
	return s
}

// Poke has the catalog read now, and not within the second.
func (s *Steward) Poke() { s.followNow.Send() }

// Pending counts the groups whose records are being created, or that have yet to get a crew. The keeper is not told of those.
func (s *Steward) Pending() int { return s.pending }

// followEvery is how often each job is done when nothing prompts it.
const followEvery = time.Second

func (s *Steward) now() time.Duration { return s.Tasks.Loop.Now() }

// repeat starts a job. It logs the job's failure once that has lasted a while.
func (s *Steward) repeat(prompt *task.Signal, failure string, step func(context.Context) error) {
	const complainEvery = 10 * time.Second
	s.Tasks.Go(func(ctx context.Context) {
		for complain := s.now() + complainEvery; ; {
			next := s.now() + followEvery
			switch err := step(ctx); {
			case ctx.Err() != nil:
				return
			case err == nil:
				complain = s.now() + complainEvery
			case s.now() > complain:
				s.Logger.Warn(failure, "err", err)
				complain = s.now() + complainEvery
			}
			prompt.Wait(ctx, next-s.now())
		}
	})
}

// follow tells the keeper of the groups that may run. While the catalog does not
// answer, those are the ones in the shards' copies.
func (s *Steward) follow(ctx context.Context) error {
	_, err := task.Within(ctx, 3*followEvery/2, s.Catalog.Confirmed)
	if ctx.Err() != nil || !s.takeList(err == nil) {
		return err
	}
	if err == nil && s.followed.Count(catalog.Pending) > 0 {
		s.provisionNow.Send()
		for i := range s.succeedNow {
			s.succeedNow[i].Send()
		}
	}
	if len(s.waiting(hasGarbage)) > 0 {
		s.eraseNow.Send()
	}
	return err
}

// takeFirstList does not wait for follow to give up on the catalog. After a restart of everything, the
// routes' workers should start beside the catalog's, and none does until its keeper has a list.
func (s *Steward) takeFirstList(ctx context.Context) {
	for task.Sleep(ctx, followEvery/20) && s.followed == nil {
		s.takeList(false)
	}
}

// takeList acts on what the client knows, and reports whether that was anything. Only the catalog can say that there are no groups.
func (s *Steward) takeList(confirmed bool) bool {
	list := s.Catalog.Listed()
	uncrewed := list.Uncrewed(catalog.Live)
	s.pending = list.Count(catalog.Pending) + uncrewed
	if s.followOwn(); !confirmed && list.Count(catalog.Live) == uncrewed {
		return false
	}
	s.tellKeeper(list)
	return true
}

// tellKeeper passes on what has changed about the groups that may run.
func (s *Steward) tellKeeper(list *catalog.List) {
	var (
		changed []group.Group
		gone    []group.ID
		moved   catalog.Revision
	)
	if s.followed == nil {
		changed = make([]group.Group, 0, list.Count(catalog.Live))
	}
	for was, e := range list.Changes(cmp.Or(s.followed, new(catalog.List))) {
		s.noteSetback(e)
		old, g := s.runnable(was), s.runnable(e)
		if isSame(old, g) {
			continue
		}
		if old.ID != 0 && old.ID != g.ID {
			gone = append(gone, old.ID)
		}
		if g.ID != 0 {
			changed = append(changed, g)
		}
		if e.Moves > 0 {
			moved = max(moved, e.Revision)
		}
	}
	first := s.followed == nil
	if s.followed = list; !first && len(changed)+len(gone) == 0 {
		return
	}
	s.Keeper.UpdateGroups(changed, gone)
	s.copyNow.Send()
	s.moved = max(s.moved, moved)
	s.noteMoves(list.Unsettled())
}

// runnable returns an entry's group as workers are to run it, or the zero Group if none may.
func (s *Steward) runnable(e catalog.Entry) group.Group {
	if e.Stage != catalog.Live || e.Crew == group.Catalog.Crew {
		return group.Group{}
	}
	e.Floor = max(e.Floor, state.Floor(uint64(s.Restored)))
	return e.Group
}

// unsettled returns the only entries that a job may look at in each of its steps.
func (s *Steward) unsettled() []catalog.Entry { return s.Catalog.Listed().Unsettled() }

func isSame(a, b group.Group) bool { return a.ID == b.ID && a.Moves == b.Moves && a.Born == b.Born }

// own returns those of the groups that are in the keeper's buckets.
func (s *Steward) own(groups []group.Group) []group.Group {
	return slices.DeleteFunc(groups, func(g group.Group) bool { return !s.Keeper.Staffs(g.Crew) })
}

// standInAfter is how long a keeper leaves a group's records to the keeper of its bucket,
// which may be cut off from a shard. Any number of keepers can create or erase them at once.
const standInAfter = 5 * time.Second

// standInForCopyAfter is the same for a succession, in which each keeper that stands in may copy a whole log.
const standInForCopyAfter = 20 * time.Second

// waiting returns the groups whose entries call for a job.
func (s *Steward) waiting(calls func(catalog.Entry) bool) (groups []group.Group) {
	for _, e := range s.unsettled() {
		if calls(e) {
			groups = append(groups, e.Group)
		}
	}
	return groups
}

// A backlog says when each group will have waited long for a job.
type backlog map[group.ID]time.Duration

// due returns those of the waiting groups that are in the keeper's buckets, or have waited long.
func (s *Steward) due(b *backlog, patience time.Duration, waiting []group.Group) []group.Group {
	var overdue, others []group.Group
	next := backlog{}
	for _, g := range waiting {
		if next[g.ID] = cmp.Or((*b)[g.ID], s.now()+patience); s.now() > next[g.ID] {
			overdue = append(overdue, g)
		} else {
			others = append(others, g)
		}
	}
	*b = next
	return append(s.own(others), overdue...)
}
