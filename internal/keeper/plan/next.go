package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// Refused is how long it takes to read a slot's counters and to ask the launchers. One that has no place by then is kept out.
const Refused = health.Doubt + health.Retry

// A patience is how long a crew waits before a worker makes room for it, by what that worker's crew loses.
// Duplicates and predecessors fill the launchers too, and soon leave.
type patience struct {
	spare   time.Duration // nothing but a worker
	stopped time.Duration // a worker that it will need again
	serving time.Duration // a route
}

var (
	catalogPatience = patience{Refused, health.Silence, health.Absence}
	routePatience   = patience{health.Silence, 5 * health.Tick, 5 * health.Tick}
)

// A View is all that Next goes by.
type View struct {
	Crews  []Crew      // of this keeper
	Others []mail.Want // that the other keepers have announced
}

// A Dismissal sends a worker away.
type Dismissal struct {
	group.Slot
	Needed bool // its crew cannot serve without it
}

// Next returns the workers that are to make room, and what this keeper's crews wait for, in order.
// Each of those wants only the places that the other keepers are to find.
//
// A crew takes the places that are about to be free, then those that others can spare, and then those of the
// crews beneath it. But for the catalog, it stops no route unless more routes then serve than before.
func Next(v View) (dismiss []Dismissal, wants []mail.Want) {
	var (
		all, own []*entry
		free     int
		known    = map[group.Crew]bool{}
	)
	for i := range v.Crews {
		e := enter(&v.Crews[i])
		known[e.Crew] = true
		own, free = append(own, e), free+e.crew.slots(func(s State) bool { return s == Leaving }).Len()
	}
	slices.SortFunc(own, byRank)
	spares := sparesOf(own)
	for _, w := range v.Others {
		if !known[w.Crew] { // two keepers may staff one crew
			all, known[w.Crew] = append(all, &entry{Want: w}), true
		}
	}
	all = append(all, own...)
	slices.SortStableFunc(all, byRank)
	all = slices.DeleteFunc(all, func(e *entry) bool { return e.Waited < Refused })

	r := raid{victims: slices.DeleteFunc(slices.Clone(own), func(e *entry) bool { return len(e.workers) == 0 })}
	slices.Reverse(r.victims)
	slices.SortStableFunc(r.victims, func(a, b *entry) int { return cmp.Compare(a.Serving, b.Serving) })
	for _, e := range all {
		if e.raided {
			continue
		}
		taken := min(e.Places, free)
		e.Places, free = e.Places-taken, free-taken
		for ; e.Places > 0 && len(spares) > 0 && e.Waited >= e.patience().spare; e.Places-- {
			dismiss, spares = append(dismiss, spares[0]), spares[1:]
		}
		dismiss = append(dismiss, r.takeFor(e)...)
	}
	for _, e := range all {
		if e.crew != nil && !e.raided {
			wants = append(wants, e.Want)
		}
	}
	return dismiss, wants
}

// An entry is a crew in the order.
type entry struct {
	mail.Want
	// Only for this keeper's own:
	crew    *Crew
	lacks   bool
	workers []int // the slots that could still be sent away, those of least use first
	raided  bool  // some of those are to go
}

func enter(c *Crew) *entry {
	n := c.Need()
	e := &entry{crew: c, lacks: n.Slots != 0, Want: mail.Want{Crew: c.ID, Rank: n.Rank, Serving: n.Serving, Gain: n.Gain, Places: n.Slots.Len()}}
	if e.lacks {
		e.Waited = c.Waited
	}
	var dead [group.MaxNodes]int
	for i, s := range c.Slots {
		if dead[i], _ = c.dead(i); s.State >= Unsteady && !s.Pinned {
			e.workers = append(e.workers, i)
		}
	}
	slices.SortStableFunc(e.workers, func(a, b int) int {
		x, y := c.Slots[a], c.Slots[b]
		return cmp.Or(cmp.Compare(dead[b], dead[a]), cmp.Compare(x.Commits, y.Commits), cmp.Compare(x.Life, y.Life))
	})
	return e
}

func byRank(a, b *entry) int {
	return cmp.Or(cmp.Compare(a.Rank, b.Rank), cmp.Compare(b.Serving, a.Serving), cmp.Compare(a.Crew, b.Crew))
}

func (e *entry) patience() patience {
	if e.Rank == Catalog {
		return catalogPatience
	}
	return routePatience
}

func (e *entry) slot(i int) group.Slot { return group.Slot{Crew: e.Crew, Node: group.Node(i + 1)} }

// sparesOf takes the workers from their entries that can all go at once: first those whose shards are dead, and then those
// without which each group still has a majority that votes. The catalog's are the last of each kind.
// A rejoin may need every worker of its crew. But while that waits for another slot, it can spare one that the keeper would stand in for.
func sparesOf(crews []*entry) []Dismissal {
	var useless, surplus, idle []Dismissal
	for _, e := range slices.Backward(crews) {
		c := e.crew
		stay := c.slots(func(s State) bool { return s == Steady })
		e.workers = slices.DeleteFunc(e.workers, func(i int) bool {
			dead, nodes := c.dead(i)
			misses := func(g Group) bool { return g.Suspect || (g.Voting&stay&^(1<<i)).Len() < g.quorum() }
			awaits := func(g Group) bool {
				return g.Viable() || g.Dead != 0 || !g.StoodIn.Has(i) || (g.StoodIn&stay&^(1<<i)).Len() < g.quorum()
			}
			switch {
			case nodes > 0 && dead == nodes:
				useless = append(useless, Dismissal{Slot: e.slot(i)})
			case nodes > 0 && stay.Has(i) && !slices.ContainsFunc(c.Groups, misses):
				surplus = append(surplus, Dismissal{Slot: e.slot(i)})
			case e.lacks && stay.Has(i) && !slices.ContainsFunc(c.Groups, awaits):
				idle = append(idle, Dismissal{e.slot(i), true})
			default:
				return false
			}
			stay &^= 1 << i
			return true
		})
	}
	return slices.Concat(useless, surplus, idle)
}

// A raid takes workers that their crews need. Where that stops some routes, it adds up what the crews gain that get them.
type raid struct {
	victims []*entry // those that would lose least first

	// What has yet to pay.
	takers []*entry
	taken  []Dismissal
	gain   int
}

// takeFor finds workers for a crew. It holds back those that serve, until they gain more routes than they stop.
func (r *raid) takeFor(e *entry) (dismiss []Dismissal) {
	if e.Places == 0 || e.Gain == 0 || e.Waited < e.patience().stopped {
		return nil
	}
	short := e.Places
	for _, v := range r.victims {
		if short == 0 {
			break
		}
		// A crew that lacks nothing may be about to serve, and so makes room only for the catalog, which it may be waiting for.
		mayTake := byRank(e, v) < 0 && (v.lacks || e.Rank == Catalog) && (v.Serving == 0 || e.Waited >= e.patience().serving)
		for ; mayTake && short > 0 && len(v.workers) > 0; short, v.workers = short-1, v.workers[1:] {
			d := Dismissal{v.slot(v.workers[0]), true}
			if v.Serving == 0 || e.Rank == Catalog {
				dismiss, v.raided, e.Places = append(dismiss, d), true, e.Places-1
				continue
			}
			if !slices.ContainsFunc(r.taken, func(other Dismissal) bool { return other.Crew == v.Crew }) {
				r.gain -= v.Serving
			}
			r.taken = append(r.taken, d)
		}
	}
	if short > 0 || e.Places == 0 {
		return dismiss
	}
	if r.takers, r.gain = append(r.takers, e), r.gain+e.Gain; r.gain <= 0 {
		return dismiss
	}
	for _, taker := range r.takers {
		taker.Places = 0
	}
	for _, v := range r.victims {
		v.raided = v.raided || slices.ContainsFunc(r.taken, func(d Dismissal) bool { return d.Crew == v.Crew })
	}
	dismiss, *r = append(dismiss, r.taken...), raid{victims: r.victims}
	return dismiss
}
