package disks

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/loop/task"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/store"
)

// ErrNoRoom means that a shard could not hold the successors' records beside their predecessors'.
var ErrNoRoom = errors.New("there is no room for the successor's records")

// A Room is what a shard can still store. Those with one Disk share it.
type Room struct {
	Disk  string
	Bytes int64
}

// CheckRoom comes before any group is ended. It takes a [records.Survey] of each group whose log is to
// be copied, and the room of each shard that has a limit.
func CheckRoom(surveys []records.Inventory, rooms map[int]Room) error {
	needed, used := map[string]int64{}, map[int]bool{}
	for _, inv := range surveys {
		for _, shard := range inv.Group.Shards {
			if room, limited := rooms[shard]; limited {
				needed[room.Disk], used[shard] = needed[room.Disk]+int64(inv.Bytes), true
			}
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(used)) {
		if room := rooms[shard]; room.Bytes <= needed[room.Disk] {
			return fmt.Errorf("%w: the disk of store-%d needs %d MB for them, and can take %d", ErrNoRoom, shard, needed[room.Disk]>>20+1, room.Bytes>>20)
		}
	}
	return nil
}

// StepSuccessions takes one step for each of some pending successors, whichever its entry calls for. A keeper keeps
// nothing between steps, so any keeper can take the next, and several can take the same. restored is as in Options.
func StepSuccessions(ctx context.Context, c *catalog.Client, shards store.Shards, restored int64, successors []group.Group) error {
	listed := c.Listed().Of(successors)
	seen := seeShards(ctx, shards, distinct(slices.AppendSeq(shardsOf(catalog.WithRecords(listed)), maps.Keys(catalog.Needed(listed))))) // as in erase
	snapshot, err := c.Snapshot(ctx)
	if err != nil {
		return err
	}
	entries := slices.DeleteFunc(snapshot.List.Of(successors), func(e catalog.Entry) bool { return !e.Succeeding() })

	// Each shard's copy hears of a step before that shard's records do. A catalog that is founded from the same disks, or from
	// a backup of them, then takes no closed group for live, and chooses no second log for a successor that has begun with one.
	//guard:copies-hear-of-each-step-of-succession-first shardsOf(catalog.WithRecords(entries)) => nil
	failed := catalog.SaveOn(ctx, seen, snapshot, shardsOf(catalog.WithRecords(entries)))
	var closing []catalog.Entry
	var copying []group.Group
	for _, e := range entries {
		switch lacking := checkCopied(e.Group, failed, e.Size()); {
		case lacking != nil:
			err = fmt.Errorf("%s: %w", e.Name, lacking)
		case e.Source == nil:
			closing = append(closing, e)
		default:
			copying = append(copying, e.Group)
		}
	}
	err = errors.Join(err, chooseSources(ctx, c, seen, closing))
	if len(copying) == 0 {
		return err
	}
	_, failure := provide(ctx, c, shards, withFloors(ctx, c, seen, restored, copying))
	return errors.Join(err, failure)
}

// chooseSources closes the records of the groups that some of a snapshot's entries have ended, and has the catalog store the best logs.
func chooseSources(ctx context.Context, c *catalog.Client, shards store.Shards, entries []catalog.Entry) error {
	var successions []records.Succession
	for _, e := range entries {
		from, _ := e.Predecessor(e.From)
		successions = append(successions, records.Succession{Ended: e.Ended(), From: from.Group, Earlier: e.Earlier(from.Group)})
	}
	choices, err := records.Choose(ctx, shards, successions...)
	if err != nil {
		return err
	}
	return cmp.Or(task.Each(ctx, 0, choices, func(ctx context.Context, i int, choice records.Choice) error {
		if choice.Err != nil {
			return fmt.Errorf("%s: %w", entries[i].Name, choice.Err)
		}
		return c.Choose(ctx, entries[i].Group, choice.Source)
	})...)
}

// succeed takes a step in the successions that are due, and that no other of the keeper's jobs has in hand.
func (s *Steward) succeed(ctx context.Context, b *backlog) (err error) {
	const atOnce = 64
	for batch := range slices.Chunk(s.due(b, standInForCopyAfter, s.waiting(catalog.Entry.Succeeding)), atOnce) {
		if batch = slices.DeleteFunc(batch, func(g group.Group) bool { return s.inHand[g.ID] }); len(batch) == 0 {
			continue
		}
		for _, g := range batch {
			s.inHand[g.ID] = true
		}
		failure := StepSuccessions(ctx, s.Catalog, s.Shards, s.Restored, batch)
		for _, g := range batch {
			delete(s.inHand, g.ID)
		}
		if failure == nil {
			s.Poke()
		}
		err = cmp.Or(err, failure)
	}
	return err
}
