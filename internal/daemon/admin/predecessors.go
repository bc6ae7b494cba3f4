package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/records"
)

var errNoLog = errors.New("no disk that is mounted has a log of that predecessor, so there is nothing to go back to")

// predecessors describes the predecessors of the named routes, or of all.
func (s *Server) predecessors(ctx context.Context, names []string) (Predecessors, error) {
	entries, err := s.entries(ctx, names)
	if err != nil {
		return Predecessors{}, err
	}
	var groups []records.Remains
	var routes []catalog.Entry
	for _, e := range entries {
		for _, p := range e.Predecessors {
			groups, routes = append(groups, remains(e, p.Group)), append(routes, e)
		}
	}
	surveys, err := records.SurveyRemains(ctx, s.Shards, groups...)
	view := Predecessors{Predecessors: []Predecessor{}}
	for i, inv := range surveys {
		view.Predecessors = append(view.Predecessors, describePredecessor(routes[i], inv))
	}
	return view, err
}

// remains returns all that there may be of one of a route's groups.
func remains(e catalog.Entry, g group.Group) records.Remains {
	return records.Remains{Group: g, Earlier: e.Earlier(g)}
}

func describePredecessor(e catalog.Entry, inv records.Inventory) Predecessor {
	p, _ := e.Predecessor(inv.Group.ID)
	return Predecessor{
		Route: e.Name, ID: p.ID.String(), EndedAt: p.EndedAt, Dropped: p.Dropped,
		Records: describeRecords(inv), Log: bestLog(inv),
		Returned: hasReturned(e, inv),
	}
}

// hasReturned reports whether a predecessor has a better log than its route went on from.
func hasReturned(e catalog.Entry, inv records.Inventory) bool {
	if e.From == inv.Group.ID {
		return e.Source != nil && compareLogs(bestLog(inv), sourceLog(e)) > 0
	}
	// The catalog has only the latest source. An earlier one was the best of the records that were closed for it.
	closed := records.Inventory{Group: inv.Group, Records: slices.DeleteFunc(slices.Clone(inv.Offer().Records), func(r records.Record) bool { return r.Condition != records.Closed })}
	return compareLogs(bestLog(inv), bestLog(closed)) > 0
}

// findPredecessor asks the catalog for a route, and its predecessor with an ID.
func (s *Server) findPredecessor(ctx context.Context, route, id string) (catalog.Entry, group.Group, error) {
	list := s.cluster.Load().catalog
	if err := list.Refresh(ctx); err != nil {
		return catalog.Entry{}, group.Group{}, err
	}
	e, ok := list.Entry(route)
	if !ok {
		return e, group.Group{}, fmt.Errorf("%w: %.80q", catalog.ErrNotFound, route)
	}
	for _, p := range e.Predecessors {
		if p.ID.String() == id {
			return e, p.Group, nil
		}
	}
	return e, group.Group{}, fmt.Errorf("%w as %.80q, or it has been dropped: see `mayfly predecessors`", catalog.ErrNoPredecessor, id)
}

func (s *Server) surveyPredecessor(ctx context.Context, route, id string) (catalog.Entry, records.Inventory, error) {
	e, g, err := s.findPredecessor(ctx, route, id)
	if err != nil {
		return e, records.Inventory{}, err
	}
	surveys, err := records.SurveyRemains(ctx, s.Shards, remains(e, g))
	if err != nil {
		return e, records.Inventory{}, err
	}
	return e, surveys[0], nil
}

func (s *Server) predecessor(ctx context.Context, route, id string) (Predecessor, error) {
	e, inv, err := s.surveyPredecessor(ctx, route, id)
	if err != nil {
		return Predecessor{}, err
	}
	return describePredecessor(e, inv), nil
}

// revert has a route go on from a predecessor's log, in a new group, and waits until that is live.
func (s *Server) revert(ctx context.Context, route, id string) (Reverted, error) {
	e, inv, err := s.surveyPredecessor(ctx, route, id)
	if err != nil {
		return Reverted{}, err
	}
	if err := checkAnswered(inv); err != nil {
		return Reverted{}, err
	}
	//guard:no-route-reverts-to-a-predecessor-without-a-log false
	if bestLog(inv) == nil {
		return Reverted{}, errNoLog
	}
	// A call that is repeated must not take away what has been sold since the first.
	//guard:a-repeated-revert-ends-no-group false
	repeated := e.From == inv.Group.ID && !describePredecessor(e, inv).Returned && !s.hasStopped(ctx, e)
	if !repeated {
		if err := s.succeed(ctx, []succession{{ends: e.Group, from: inv, log: bestLog(inv)}}); err != nil {
			return Reverted{}, err
		}
	}
	return Reverted{Changed: !repeated || e.Succeeding()}, s.awaitSuccessors(ctx, []string{route})
}

// hasStopped reports whether a route's live group is seen to have lost its records.
func (s *Server) hasStopped(ctx context.Context, e catalog.Entry) bool {
	inventories, err := records.Inspect(ctx, s.Shards, e.Group)
	return err == nil && e.Stage == catalog.Live && inventories[0].Stopped()
}

// drop has a predecessor's records erased, and waits for that as for a route's deletion.
func (s *Server) drop(ctx context.Context, route, id string) (map[string]bool, error) {
	_, g, err := s.findPredecessor(ctx, route, id)
	if err != nil {
		return nil, err
	}
	if err := s.cluster.Load().catalog.Drop(ctx, route, g.ID); err != nil {
		return nil, err
	}
	s.catalogChanged()
	defer s.routes.forget()
	ctx, cancel := context.WithTimeout(ctx, deleteTimeout)
	defer cancel()
	if !s.awaitEntry(ctx, route, func(e catalog.Entry) bool {
		_, listed := e.Predecessor(g.ID)
		return !listed
	}) {
		return nil, errors.New("it is dropped, and its records are still being erased, which takes a keeper and all its shards")
	}
	return map[string]bool{"dropped": true}, nil
}
