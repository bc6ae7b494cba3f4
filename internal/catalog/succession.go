package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A route goes back only as a new group, in a succession:
//
//  1. [Client.Succeed] ends its group, and lists a pending successor with a new ID. No record of the
//     old group finishes a rejoin from then on.
//  2. A keeper closes the old records, and only then chooses the best log. [Client.Choose] stores that choice,
//     unless the log is worse than the one that the operator agreed to. The route then waits.
//  3. A keeper copies that log into the successor's records. If it has vanished, [Client.ChooseAgain]
//     replaces the successor, so no ID ever stands for two logs. That becomes a predecessor too.
//  4. [Client.Advance] makes the successor live.
//
// Each step names the ID that it is meant for, so a step that is late or repeated does nothing.

// MaxPredecessors is how many a route can have once its live group has ended. Successors that are replaced may double that.
const MaxPredecessors = 16

// The refusals of a succession's steps. Nothing has changed after any of them.
var (
	ErrChanged             = errors.New("the route has changed meanwhile")
	ErrNoPredecessor       = errors.New("the route has no such predecessor")
	ErrSucceeding          = errors.New("the route's succession has not finished")
	ErrWorseLog            = errors.New("the log that it was to go on from is not on the disks: bring them back, or see `mayfly accept-loss`")
	ErrTooManyPredecessors = fmt.Errorf("the route has %d predecessors, so drop one first", MaxPredecessors)

	refusals = []error{ErrChanged, ErrNoPredecessor, ErrSucceeding, ErrWorseLog, ErrTooManyPredecessors, ErrNotFound, ErrClosed, errMembersChanged, ErrOnlyCopy, ErrMoving, ErrSameShard, errRoomTaken, errRepeated, errRepeatedIdle, ErrEnded}
)

// Succeed ends a route's group, and has a new one go on from its log, or with from not 0 from that
// of a predecessor, which must reach least. A keeper does the rest. If g is a successor that has yet to go live, it is replaced.
func (c *Client) Succeed(ctx context.Context, g group.Group, from group.ID, least LogEnd) error {
	from = cmp.Or(from, g.ID)
	if e := c.numbered(g.Number); e.ID == g.ID && e.Succeeding() && (from == e.ID || from == e.From && least == e.Least) {
		return c.Refresh(ctx)
	}
	return c.take(ctx, step{op: opSucceedKeeping, number: g.Number, id: g.ID, from: from, least: least, successor: newID(c.cfg.Random(), g.Number)})
}

// Choose stores the log that a successor begins with, unless it has one. The caller has closed
// all the records of the group that ended, and has read the logs since.
func (c *Client) Choose(ctx context.Context, successor group.Group, source group.Source) error {
	return c.take(ctx, step{op: opChooseRaising, number: successor.Number, id: successor.ID, source: source})
}

// ChooseAgain replaces a successor whose source has vanished, unless it has gone live.
func (c *Client) ChooseAgain(ctx context.Context, successor group.Group) error {
	return c.take(ctx, step{op: opChooseAgainKeeping, number: successor.Number, id: successor.ID, successor: newID(c.cfg.Random(), successor.Number)})
}

// Drop has a keeper erase the records of one of a route's predecessors.
func (c *Client) Drop(ctx context.Context, name string, id group.ID) error {
	if err := c.Refresh(ctx); err != nil {
		return err
	}
	e, ok := c.Entry(name)
	switch {
	case !ok:
		return ErrNotFound
	case id == 0:
		return ErrNoPredecessor
	}
	return c.take(ctx, step{op: opDrop, number: e.Number, id: id})
}

// Unlist removes a dropped predecessor, whose records the caller has erased.
func (c *Client) Unlist(ctx context.Context, predecessor group.Group) error {
	return c.take(ctx, step{op: opUnlistNoting, number: predecessor.Number, id: predecessor.ID})
}

func (c *Client) take(ctx context.Context, s step) error {
	if err := c.write(ctx, s.encode()); err != nil {
		return err
	}
	return c.Refresh(ctx)
}

// takeStep is the machine's side of take.
func (c change) takeStep(command []byte) error {
	s, err := decodeStep(command)
	if err != nil {
		return err
	}
	listed, err := c.entry(s.number)
	if err != nil {
		return err
	}
	e := listed
	isPending := e.ID == s.id && e.Succeeding()
	chooses := s.op == opChoose || s.op == opChooseRaising
	i := slices.IndexFunc(e.Predecessors, func(p Predecessor) bool { return p.ID == s.id })
	switch succeeds := s.op == opSucceed || s.op == opSucceedKeeping; {
	case s.op == opDelete:
		return c.delete(listed, s.id)
	case (succeeds || s.op == opDrop) && e.Stage != Pending && e.Stage != Live:
		return ErrNotFound
	case succeeds:
		return c.succeed(listed, s)
	case s.op == opPlaceAgain:
		return c.placeAgain(listed, s)
	case (s.op == opChooseAgain || s.op == opChooseAgainKeeping) && isPending:
		s.from, s.least = e.From, e.Least
		return c.succeed(listed, s)
		//guard:succession-excuses-no-later-loss false
	case chooses && isPending && e.Source == nil && EndOf(s.source).Compare(e.Least) < 0:
		return ErrWorseLog
		//guard:successors-log-is-chosen-once e.Source == nil => true
	case chooses && isPending && e.Source == nil:
		e.Source = &s.source
		if s.source.Last == 0 || s.op == opChooseRaising { // an upgrade may be among what was lost
			d, err := deploy(c.tx, Deployment{e.Machine, e.Version})
			if err != nil {
				return err
			}
			e.Version = d.Version
		}
	case s.op == opDrop && i < 0:
		return ErrNoPredecessor
	case s.op == opDrop && e.keptPredecessors() > MaxPredecessors && s.id != e.From && s.id != e.Ended().ID:
		e.Predecessors[i].Dropped = true // the succession may need its place
		//guard:source-of-succession-is-not-dropped false
	case s.op == opDrop && e.Succeeding():
		return ErrSucceeding
	case s.op == opDrop:
		e.Predecessors[i].Dropped = true
	case (s.op == opUnlist || s.op == opUnlistNoting) && i >= 0 && e.Predecessors[i].Dropped:
		if s.op == opUnlistNoting {
			e.giveUp(s.id)
		}
		e.Predecessors = slices.Delete(e.Predecessors, i, i+1)
	default:
		return nil
	}
	c.replace(listed, e)
	return nil
}

func (e Entry) keptPredecessors() int {
	return len(slices.DeleteFunc(slices.Clone(e.Predecessors), func(p Predecessor) bool { return p.Dropped }))
}

// succeed puts a pending successor in the place of a live group, or of another successor that is pending.
func (c change) succeed(listed Entry, s step) error {
	switch {
	case listed.ID != s.id && listed.Ended().ID == s.id && listed.From == s.from:
		return nil // it has been done
		//guard:group-is-ended-only-by-its-id listed.ID != s.id => false
	case listed.ID != s.id || listed.Stage != Live && !listed.Succeeding():
		return ErrChanged
	}
	e := listed
	// A successor that never ran has only copies, and none before its source is chosen. But those may have outlived the source.
	hasCopies := e.Source != nil && e.Source.Last > 0 && (s.op == opSucceedKeeping || s.op == opChooseAgainKeeping)
	//guard:replaced-successor-is-kept hasCopies => hasCopies && false
	keeps := e.Stage == Live || hasCopies
	if e.Stage == Live || e.Source != nil {
		e.Predecessors = append(e.Predecessors, Predecessor{Group: e.Group, EndedAt: c.tx.Now(), Dropped: !keeps})
	}
	from, ok := e.Predecessor(s.from)
	switch {
	case !ok || from.Dropped:
		return ErrNoPredecessor
	case e.Stage == Live && e.keptPredecessors() > MaxPredecessors || len(e.Predecessors) > 2*MaxPredecessors:
		return ErrTooManyPredecessors
	}
	e.cancelMove()
	e.First, e.Least, e.Joining, e.Rejoined = e.RouteID(), s.least, 0, 0
	clear(e.Born[:])
	//guard:successor-has-new-id s.successor => e.ID
	e.ID, e.Stage, e.Version, e.From, e.Source = s.successor, Pending, from.Version, from.ID, nil
	c.replace(listed, e)
	return nil
}
