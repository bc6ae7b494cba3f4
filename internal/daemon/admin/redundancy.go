package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/internal/shard"
)

// ServeRedundancy answers a damaged shard, whose number is the path's {shard}, with its
// [shard.Redundancy]. It reads the records anew for each call.
func (s *Server) ServeRedundancy(w http.ResponseWriter, r *http.Request) {
	number, err := strconv.Atoi(r.PathValue("shard"))
	if err != nil {
		httpjson.Refuse(w, http.StatusBadRequest, "bad_request", "the path must end in a shard's number")
		return
	}
	inventories, irreplaceable, err := s.inspectShard(r.Context(), number)
	if err != nil {
		httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", err.Error())
		return
	}
	doubts := <-s.doubtsSoon(r.Context())
	answer := doubts.discount(redundancy(number, inventories), number, inventories)
	answer.Irreplaceable = irreplaceable
	httpjson.Answer(w, answer)
}

// inspectShard reads the records of the groups that have one on a shard, or may yet need an old one there.
// It also returns the shard's [shard.Redundancy.Irreplaceable].
func (s *Server) inspectShard(ctx context.Context, number int) (_ []records.Inventory, irreplaceable string, _ error) {
	groups, fresh, err := s.liveGroups(ctx)
	if err != nil {
		return nil, "", err
	}
	if !fresh {
		irreplaceable = "the catalog does not say what is needed"
	}
	groups = slices.DeleteFunc(groups, func(g group.Group) bool { return !slices.Contains(g.Shards, number) })
	list := s.cluster.Load().catalog
	var departed []group.Group // have left a record there
	for _, e := range append([]catalog.Entry{list.Own()}, list.Entries()...) {
		switch id := e.PredecessorOn(number); {
		case id != 0:
			irreplaceable = fmt.Sprintf("it may have the last log of %s's predecessor %v: see `mayfly predecessors`", e.Name, id)
		case e.Stage == catalog.Live && slices.ContainsFunc(e.Earlier(e.Group), func(r group.Record) bool { return r.Shard == number }):
			departed = append(departed, e.Group)
		}
		for _, g := range e.Before() {
			if g.Shard(e.Joining) == number {
				groups = append(groups, g)
			}
		}
	}
	inventories, err := records.Inspect(ctx, s.Shards, slices.Concat(groups, departed)...)
	if err != nil {
		return nil, "", err
	}
	for _, inv := range inventories {
		if !inv.Sound() {
			irreplaceable = fmt.Sprintf("%s lacks records, and it may have the last log", inv.Group.Name)
		}
	}
	return inventories[:len(groups)], irreplaceable, nil
}

// CheckLastLogs returns an error if moves have left, on some shards, a record of a live group that is not seen to be sound.
func (s *Server) CheckLastLogs(ctx context.Context, entries []catalog.Entry, shards ...int) error {
	var departed []group.Group
	for _, e := range entries {
		if e.Stage == catalog.Live && slices.ContainsFunc(e.Earlier(e.Group), func(r group.Record) bool { return slices.Contains(shards, r.Shard) }) {
			departed = append(departed, e.Group)
		}
	}
	if len(departed) == 0 {
		return nil
	}
	inventories, err := records.Inspect(ctx, s.Shards, departed...)
	if err != nil {
		return fmt.Errorf("read the records that have moved off that disk: %w", err)
	}
	for _, inv := range inventories {
		//guard:disk-with-a-last-log-is-not-let-go false
		if !inv.Sound() {
			return fmt.Errorf("%s lacks records, and that disk may have its last log: see `mayfly status`", inv.Group.Name)
		}
	}
	return nil
}

// liveGroups returns the catalog's group and those that it lists, and whether that is its own word or the shards' copies'.
func (s *Server) liveGroups(ctx context.Context) (_ []group.Group, fresh bool, _ error) {
	list := s.cluster.Load().catalog
	listing, cancel := context.WithTimeout(ctx, catalogPatience)
	defer cancel()
	if fresh = list.Refresh(listing) == nil; !fresh {
		if copied, _ := catalog.NewCopies(s.Shards).Exist(ctx); !copied {
			return nil, false, errors.New("neither the catalog nor any shard says which routes there are")
		}
		if list.AwaitsFounding(ctx) {
			return nil, false, catalog.ErrUnfounded
		}
		if err := list.Recall(ctx); err != nil {
			return nil, false, err
		}
	}
	return append([]group.Group{list.Group()}, list.Known(catalog.Live)...), fresh, nil
}

func redundancy(number int, inventories []records.Inventory) shard.Redundancy {
	r := shard.Redundancy{OthersIntact: true, Refilled: true}
	for _, inv := range inventories {
		g, elsewhere := inv.Group, inv.Count(records.Intact)
		if inv.Records[slices.Index(g.Shards, number)].Condition == records.Intact {
			elsewhere--
		} else {
			r.Refilled = false
		}
		if elsewhere < g.Quorum() {
			r.Needed = fmt.Sprintf("%s needs %d of its %d records, and has %d intact on other shards that answer", g.Name, g.Quorum(), g.Size(), elsewhere)
		}
		if elsewhere < max(g.Size()-1, g.Quorum()) {
			r.OthersIntact = false
		}
	}
	return r
}

// discount lets no files be deleted on the strength of a record whose tables are in doubt. It leaves
// Needed alone: to set a disk aside destroys nothing, and the others may not be mended until that is done.
func (d doubts) discount(r shard.Redundancy, number int, inventories []records.Inventory) shard.Redundancy {
	for _, inv := range inventories {
		for _, n := range inv.Group.Nodes() {
			switch {
			//guard:disk-in-doubt-no-files-are-deleted-on-its-strength true
			case !d.isUnproven(inv.Group, n):
			case inv.Group.Shard(n) == number:
				r.InDoubt = true
			default:
				r.OthersIntact = false
			}
		}
	}
	return r
}
