package disks

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/keeper/reach"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/loop/task"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// An idleKeeper has no bucket.
type idleKeeper struct{}

func (idleKeeper) Place(group.Group)                      {}
func (idleKeeper) Hurry([]group.ID)                       {}
func (idleKeeper) KeepsOut(group.Slot) bool               { return false }
func (idleKeeper) Reaches(group.Group, int) bool          { return true }
func (idleKeeper) UpdateGroups([]group.Group, []group.ID) {}
func (idleKeeper) Staffs(group.Crew) bool                 { return false }

// run runs a steward until ctx is done.
func run(ctx context.Context, opt Options, started ...func(*Steward)) {
	runner := loop.NewRunner(time.Millisecond)
	opt.Tasks, opt.Logger = task.NewPool(ctx, runner.Loop, runner.Post), slog.New(slog.DiscardHandler)
	defer opt.Tasks.Stop()
	opt.Catalog = catalog.NewClient(opt.GroupClient, catalog.Config{Shards: opt.Shards})
	opt.Reach = reach.New(runner.Loop, runner.Shards(opt.Shards), func() {})
	s := Start(opt)
	for _, f := range started {
		f(s)
	}
	runner.Run(ctx)
}

// The group is in another keeper's bucket, and that one may be cut off from its shards.
func TestAnyKeeperTakesOnAGroupThatHasWaitedLong(t *testing.T) {
	l := loop.New(1)
	s := &Steward{Options: Options{Keeper: idleKeeper{}, Tasks: task.NewPool(t.Context(), l, nil)}}
	old, young := group.Group{ID: 1, Crew: 1}, group.Group{ID: 2, Crew: 2}
	if due := s.due(&s.provisioning, standInAfter, []group.Group{old}); len(due) > 0 {
		t.Fatalf("at once, it takes on %v", due)
	}
	l.Turn(6*time.Second, 0)
	if due := s.due(&s.provisioning, standInAfter, []group.Group{old, young}); len(due) != 1 || due[0].ID != old.ID {
		t.Fatalf("after six seconds, it takes on %v", due)
	}
}
