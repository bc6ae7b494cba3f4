package rejoin

import (
	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A Registry knows which groups are live. A group that has been deleted or succeeded never is again.
//
// Such a group's records are closed, but only on the disks that are in place then. Any other disk returns
// under a new boot, so its record must rejoin, and this is where it is refused. The question may be
// put at any time after the claim: if the group was live then, the closing is yet to come, and
// either reaches this record, or finds its shard under a later boot, which has ended the claim.
//
// It also knows each group's newest placement. So a record that has forgotten a move never rejoins in the placement before it.
// Of the catalog's own it knows only the newest that a keeper has heard of, from the machines' lists and the shards' copies.
type Registry interface {
	// Ask calls answer with what has been true at some moment since. It does so again and again,
	// until the group is found live or asker is closed. The placement is nil if it is the first.
	Ask(asker *loop.Loop, id group.ID, answer func(live bool, at *group.Placement))
}

// What an operator is told while a rejoin waits for the registry.
const (
	AwaitsCatalog = "its record cannot rejoin until the catalog says that the route is live: see that `$catalog` serves, and that a keeper runs"
	awaitsKeeper  = "its record cannot rejoin until a keeper says where the catalog's records are: see that one runs"
	NotLive       = "its record does not rejoin, because the route has been deleted, or has gone on as a new group"
)

// A permit is what the registry has said.
type permit struct {
	granted  bool
	refused  bool
	heard    bool        // the registry itself has granted it
	then     func()      // waits for it
	complain *loop.Timer // about that wait
	patience *loop.Timer // see excuse

	// Which records have been found closed, and which of those before a question that has been answered.
	closed, placed [group.MaxNodes + 1]bool
}

func (r *rejoin) askRegistry() {
	p := &r.permit
	p.patience = r.Record.Loop.NewTimer(r.excuse)
	if p.complain = r.Record.Loop.NewTimer(r.complain); r.Record.Group.IsCatalog() { // it ends only with its cluster
		p.granted = true
		return
	}
	r.ask()
}

func (r *rejoin) ask() {
	p := &r.permit
	closed := p.closed
	r.Registry.Ask(r.Record.Loop, r.Record.Group.ID, func(live bool, at *group.Placement) {
		//guard:registry-sends-rejoin-to-newest-placement false
		if at.Generation() > r.Record.Group.Generation() {
			r.Reached("the registry tells a rejoin of a move")
			r.Moved(at)
			return
		}
		p.granted, p.heard, p.refused, p.placed = live, live, !live, closed
		switch {
		case p.then == nil:
		case p.granted:
			r.goOn()
		default:
			r.complain()
		}
	})
}

func (r *rejoin) goOn() {
	p := &r.permit
	p.complain.Stop()
	r.Trouble("")
	then := p.then
	p.then = nil
	then()
}

// PathUnregistered is reached by a rejoin that does without the registry.
const PathUnregistered = "a record that has lost nothing rejoins without the registry"

// excuse ends the wait for a registry that is silent, if the record is whole: see streaks.go. No other
// disk has been in its place since it was trusted, so it has missed no closing and forgotten no move.
func (r *rejoin) excuse() {
	p, self := &r.permit, r.Record.Self
	own := wal.View{Head: r.Log.Head(), Boot: r.Record.Claim.Boot}
	switch {
	case p.then == nil || p.refused || own.Lost() || own.Fresh():
	case !r.streaks[self].Whole.EndsWith(own.Boot):
		p.patience.Reset(health.Stall)
		r.readStreak(r.Record, self, func() {
			if r.streaks[self].Whole.EndsWith(own.Boot) {
				r.excuse()
			}
		})
	//guard:only-whole-record-does-without-registry true
	case isWhole(own, r.streaks[self].Whole):
		r.Reached(PathUnregistered)
		r.goOn()
	}
}

// mayBeInherited reports whether a closed record may have been replaced since the registry last answered. It has then
// lost nothing, and to count it as empty would make one loss too many. Nothing else closes a record of the catalog's.
func (r *rejoin) mayBeInherited(n group.Node) bool {
	if p := &r.permit; !p.closed[n] && !r.Record.Group.IsCatalog() {
		p.closed[n] = true
		r.ask()
	}
	return !r.permit.placed[n]
}

// whenLive goes on once the registry has said that the group is live. The catalog asks only for want of
// a trusted majority. Its whole placement may then be an old one, which none of its records would show.
func (r *rejoin) whenLive(vs views, then func()) {
	isCatalog := r.Record.Group.IsCatalog()
	//guard:rejoin-asks-registry true
	//guard:catalogs-suspects-ask-for-its-placement r.trustedMajority(vs) => true
	if r.permit.heard || isCatalog && r.trustedMajority(vs) {
		then()
		return
	}
	if isCatalog {
		defer r.ask()
	}
	r.permit.then = then
	r.permit.complain.Reset(health.Absence)
	r.permit.patience.Reset(health.Retry) // after a restart of everything, the catalog is no sooner back than its routes could be
}

func (r *rejoin) complain() {
	if r.permit.refused {
		r.Reached("the registry refuses a rejoin")
		r.Trouble(NotLive)
		return
	}
	r.Reached("rejoin waits for the registry")
	if r.Record.Group.IsCatalog() {
		r.Trouble(awaitsKeeper)
		return
	}
	r.Trouble(AwaitsCatalog)
}
