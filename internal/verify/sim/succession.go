package sim

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/records"
)

// A succession stands in for what the catalog stores while a route goes on as a new
// group. The real provisioner does the work, for any number of keepers at once.
type succession struct {
	w        *world
	route    *route
	from     group.Group
	next     *route // once a log has been chosen
	source   group.Source
	finished bool
}

// end has the registry no longer list a route, which is to go on from one of its groups.
func (w *world) end(r *route, from group.Group) *succession {
	w.say("OPERATOR", "accepts the loss of %s", r.Name)
	w.reach("an operator accepts a loss")
	r.ended = true
	w.relist()
	return &succession{w: w, route: r, from: from}
}

// step chooses a log, or else copies the one that has been chosen.
func (s *succession) step(p records.Provisioner, done func(error)) {
	next := s.next
	if next == nil {
		p.Choose(records.Succession{Ended: s.route.Group, From: s.from}, func(c records.Choice) {
			if c.Err == nil && s.next == nil {
				s.choose(c.Source)
			}
			done(c.Err)
		})
		return
	}
	p.Inspect(next.Group, func(inv records.Inventory) {
		if s.next != next || s.finished {
			done(nil)
			return
		}
		inv.From, inv.Source = s.from, s.source
		p.Create(inv, func(err error) {
			switch {
			case s.next != next || s.finished:
			case errors.Is(err, records.ErrSourceGone):
				s.w.reach("a successor's source is gone")
				s.next = nil
			case err == nil:
				s.finish()
			}
			done(err)
		})
	})
}

func (s *succession) choose(source group.Source) {
	w, g := s.w, s.route.Group
	g.ID = 1<<32 + group.ID(len(w.byID))
	clear(g.Born[:])
	g.Floor = w.newFloor(source.Term)
	s.next, s.source = w.newRoute(g, nil), source
	s.next.log = s.route.log
	for _, m := range s.next.members {
		m.lost = true
	}
}

// newFloor returns the floor for a group that is made now, after some earlier times.
func (w *world) newFloor(earlier ...uint64) uint64 {
	w.floors = append(w.floors, state.Floor(state.Date(genesis+w.now.Milliseconds(), earlier...)))
	return w.floors[len(w.floors)-1]
}

// finish makes the successor live. The route keeps its log, its model and its clients' history, so
// unless the past has been given up, every check goes on as if the two groups were one.
func (s *succession) finish() {
	w, r := s.w, s.route
	old := new(*r)
	old.succeeded, old.market, old.leaders = true, market{}, maps.Clone(r.leaders)
	r.Group, r.members, r.ended, r.chosen, r.predecessor = s.next.Group, s.next.members, false, wal.Head{}, old
	r.past, r.coming = nil, nil
	r.term = min(r.term, s.source.Term)
	maps.DeleteFunc(r.leaders, func(term uint64, _ *leadership) bool { return term > r.term })
	for _, owner := range []*route{old, r} {
		w.byID[owner.ID] = owner
		for _, m := range owner.records() {
			m.rereadHead()
			m.route, m.lost = owner, m.head.Lost()
		}
	}
	if s.finished = true; w.plan.messages {
		w.beginEra(r, s.source.Term)
	}
	if r.latest().index < state.Floor(uint64(genesis+w.now.Milliseconds())) { // or else a story has given it a term that is far ahead of the time
		r.acceptedAt = w.now
	}
	w.say("CATALOG", "%s goes on as %v, from position %d", r.Name, r.ID, s.source.Last)
	if !w.pastGivenUp {
		w.checkSurvival(r)
	}
	w.relist()
	for _, g := range w.gateways {
		for _, op := range slices.Clone(g.waiting) {
			if op.route == r {
				w.try(op, g)
			}
		}
	}
}

// finishAtOnce does the rest in no time and with no fault.
func (s *succession) finishAtOnce() {
	for !s.finished && s.w.result.Failure == nil {
		s.w.withProvisioner(func(p records.Provisioner) {
			s.step(p, func(err error) {
				if err != nil {
					s.w.fail(Crash, "%s gets no successor: %v", s.route.Name, err)
				}
			})
		})
	}
}

// keepAt has a process do the rest, under whatever faults it meets.
func (s *succession) keepAt(p *process) {
	p.post(func() {
		if s.finished {
			return
		}
		s.step(records.Provisioner{Loop: p.loop, Shards: p}, func(err error) {
			var pause time.Duration
			if err != nil {
				pause = s.w.span(100*ms, time.Second)
			}
			s.w.after(pause, func() { s.keepAt(p) })
		})
	})
}

// checkPredecessor is told of each write to the record of a group whose successor is live.
func (w *world) checkPredecessor(m *member) {
	if m.rereadHead(); m.trusted() && m == m.current() {
		w.fail(OneHistory, "%s is trusted, and its group has been succeeded", m)
	}
}

// acceptByMistake has an operator accept the loss of a route that has lost no more than it can bear,
// so its successor must lose nothing. Two keepers do the work, and are held up at any step. Some
// callers stay with the old group.
func (w *world) acceptByMistake() {
	r := pick(w.dice, w.routes...)
	if !w.stormy || r.ended {
		return
	}
	s := w.end(r, r.Group)
	for _, k := range []*process{w.keepers[0], w.gateways[0].process} {
		p := w.spawn("copier", k.host)
		s.keepAt(p)
		w.after(w.span(ms, 2*time.Second), func() {
			if w.stormy {
				p.pause(false)
				w.after(w.trouble(), p.resume)
			}
		})
	}
	var call func()
	call = func() {
		if s.finished {
			w.begin(w.invent(r.predecessor), pick(w.dice, w.gateways...), func() {})
			w.begin(r.predecessor.operation("s1", readOfSeats), pick(w.dice, w.gateways...), func() {})
			return
		}
		w.after(20*ms, call)
	}
	call()
}

// awaitSuccessions demands that those under way come to an end, once there are no faults.
func (w *world) awaitSuccessions() {
	unfinished := func(r *route) bool { return r.ended }
	if limit := patience + w.slowCopy(); !w.runFor(limit, func() bool { return !slices.ContainsFunc(w.routes, unfinished) }) {
		w.fail(Liveness, "a succession is unfinished after %v without faults", limit)
	}
}
