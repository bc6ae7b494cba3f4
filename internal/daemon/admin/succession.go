package admin

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/rollcall"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/keeper/disks"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/internal/shard"
)

// A succession is an order to end a route's group, and to go on in a new one. The admin port only puts
// it in the catalog, and writes to no shard. Any keeper does the rest: see [catalog.Client.Succeed].
type succession struct {
	ends group.Group
	from records.Inventory // of ends, or of a predecessor
	log  *BestLog          // the least that it may go on from
}

// ordersAtOnce is how many commands the catalog is sent at a time.
const ordersAtOnce = 64

// succeed orders successions. It orders none unless all could finish, since a group that has ended serves nothing.
func (s *Server) succeed(ctx context.Context, orders []succession) error {
	if len(orders) == 0 {
		return nil
	}
	var surveys []records.Inventory
	for _, o := range orders {
		//guard:no-group-ends-while-one-of-its-shards-is-silent checkAnswered(o.from) => ctx.Err()
		if err := checkAnswered(o.from); err != nil {
			return err
		}
		// The present group is closed, and its successor made, on shards that a predecessor may not have had.
		if !slices.Equal(o.ends.Shards, o.from.Group.Shards) {
			present, err := records.Inspect(ctx, s.Shards, o.ends)
			if err == nil {
				err = checkAnswered(present[0])
			}
			if err != nil {
				return err
			}
		}
		surveys = append(surveys, records.Inventory{Group: o.ends, Bytes: o.from.Bytes})
	}
	if err := disks.CheckRoom(surveys, s.askServers(ctx, newRoll(), topology.Store).roomForSuccessors()); err != nil {
		return err
	}
	defer s.catalogChanged()
	var calls errgroup.Group
	calls.SetLimit(ordersAtOnce)
	for _, o := range orders {
		calls.Go(func() error {
			slog.Warn("an operator ends a route's group", "route", o.ends.Name, "id", o.ends.ID, "from", o.from.Group.ID, "consequence", consequence(o.log))
			if err := s.cluster.Load().catalog.Succeed(ctx, o.ends, o.from.Group.ID, o.log.end()); err != nil {
				return fmt.Errorf("%s: %w", o.ends.Name, err)
			}
			s.shown.forget(o.ends.ID)
			return nil
		})
	}
	return calls.Wait()
}

// checkAnswered fails if one of a group's shards was silent. It may hold the best log.
func checkAnswered(inv records.Inventory) error {
	for _, r := range describeRecords(inv) {
		if r.Condition == records.Unreachable {
			return fmt.Errorf("%s: %w (%s); start it, with an empty folder if its disk is gone", inv.Group.Name, records.ErrUnreachable, r.StoreShard)
		}
	}
	return nil
}

// roomForSuccessors includes what a disk has below its mark, since a route that has lost its disks has no other way on.
func (states serverStates) roomForSuccessors() map[int]disks.Room {
	rooms := map[int]disks.Room{}
	for n, state := range states[topology.Store] {
		if room := states.roomOf(n); room != nil {
			rooms[n] = disks.Room{Disk: fmt.Sprint(state.Host, " ", room.Disk), Bytes: room.BeforeFull}
		}
	}
	return rooms
}

// shardCounters returns those of each shard that answers, by number.
func (s *Server) shardCounters(ctx context.Context, roll *rollcall.Roll) map[int]shard.Counters {
	counters := map[int]shard.Counters{}
	replies, _ := askAll(ctx, roll, s.servers(topology.Store), call[shard.Counters](s.Control, "GET", shard.CountersPath, nil))
	for _, r := range replies {
		server, _ := s.Topology().Find(r.from)
		counters[server.Number] = r.value
	}
	return counters
}

// awaitSuccessors waits until none of some routes is between two groups.
func (s *Server) awaitSuccessors(ctx context.Context, routes []string) error {
	defer s.catalogChanged()
	noticed := time.Now().Add(3 * catalog.WatchEvery / 2)
	for _, route := range routes {
		if !s.awaitEntry(ctx, route, func(e catalog.Entry) bool { return !e.Succeeding() }) {
			return fmt.Errorf("the new group of %s has yet to go live, which takes a keeper and all its shards: see `mayfly status`", route)
		}
	}
	if len(routes) > 0 { // a gateway that has yet to notice would keep a call waiting on the old group
		s.catalogChanged()
		clock.Sleep(ctx, time.Until(noticed))
	}
	return nil
}

// awaitEntry reads the catalog until a route's entry is as wanted, and reports whether that was before ctx was done.
// A route that has been deleted has the zero entry.
func (s *Server) awaitEntry(ctx context.Context, route string, wanted func(catalog.Entry) bool) bool {
	for list := s.cluster.Load().catalog; ; list.Refresh(ctx) {
		if e, _ := list.Entry(route); wanted(e) && len(list.Entries()) > 0 { // a new topology brings a client that knows nothing
			return true
		}
		if !clock.Sleep(ctx, 100*time.Millisecond) {
			return false
		}
	}
}

func describeRecords(inv records.Inventory) (records []LossRecord) {
	for _, r := range inv.Records {
		records = append(records, LossRecord{Node: int(r.Node), StoreShard: topology.ID(topology.Store, inv.Group.Shard(r.Node)), Condition: r.Condition})
	}
	return records
}

// bestLog returns nil if no record has an entry.
func bestLog(inv records.Inventory) *BestLog {
	inv = inv.Offer()
	best, _ := inv.Best()
	if best.Last == 0 {
		return nil
	}
	return &BestLog{
		StoreShard: topology.ID(topology.Store, inv.Group.Shard(best.Node)),
		Position:   best.Last, Term: best.LastTerm, Bytes: inv.Bytes, Remembered: best.Remembered(), Partial: best.Partial(),
	}
}

// sourceLog returns the log that a route's group began with, or nil if that had no entry.
func sourceLog(e catalog.Entry) *BestLog {
	if e.Source == nil || e.Source.Last == 0 {
		return nil
	}
	return &BestLog{StoreShard: topology.ID(topology.Store, e.Shard(e.Source.Node)), Position: e.Source.Last, Term: e.Source.LastTerm}
}

func (l *BestLog) end() catalog.LogEnd {
	if l == nil {
		return catalog.LogEnd{}
	}
	return catalog.LogEnd{Term: l.Term, Position: l.Position}
}

func compareLogs(a, b *BestLog) int { return a.end().Compare(b.end()) }

// findStalled returns an order for each route whose succession waits for a log that has since left the disks.
func (s *Server) findStalled(ctx context.Context, entries []catalog.Entry) (orders []succession, _ error) {
	var waiting []catalog.Entry
	var sources []records.Remains
	for _, e := range entries {
		if from, _ := e.Predecessor(e.From); e.Succeeding() && e.Source == nil && e.Least != (catalog.LogEnd{}) {
			waiting, sources = append(waiting, e), append(sources, remains(e, from.Group))
		}
	}
	// A survey may give up its search for lost tables, and so show a log that no keeper takes.
	choices, err := records.Foresee(ctx, s.Shards, sources...)
	if err != nil {
		return nil, err
	}
	sources = nil
	for i, e := range waiting {
		if e.Source = &choices[i].Source; choices[i].Err == nil && catalog.EndOf(*e.Source).Compare(e.Least) < 0 {
			from, _ := e.Predecessor(e.From)
			orders, sources = append(orders, succession{ends: e.Group, log: sourceLog(e)}), append(sources, remains(e, from.Group))
		}
	}
	surveys, err := records.SurveyRemains(ctx, s.Shards, sources...)
	for i, inv := range surveys {
		orders[i].from = inv
	}
	return orders, err
}
