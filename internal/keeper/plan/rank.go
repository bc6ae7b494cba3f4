// Package plan ranks the places at the launchers. There is one order, for the slots that have a place and those that want one:
//
//  1. what the catalog needs to serve;
//  2. what crews need that serve some route, those that lack fewest first;
//  3. what stopped crews need, likewise;
//  4. other vacancies, and then repairs, moves and retirements.
//
// Launches go in that order. At full launchers, a slot that waits takes the place of a worker beneath it: see [Next].
// The package keeps no state, and reads no clock.
package plan

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A Rank is a place in the order. The lower goes first.
type Rank = uint8

// The ranks. Serving and Stopped are those of a crew that lacks nothing, and each worker that it lacks adds one.
const (
	Catalog Rank = 0
	Serving      = Catalog + 1
	Stopped      = Serving + group.MaxNodes + 1
	Vacancy      = Stopped + group.MaxNodes + 1
	Repair       = Vacancy + 1
	Move         = Repair + 1
	Retire       = Move + 1
	Ranks        = Retire + 1
)

// A Set has a bit for each of some slots, the lowest for node 1.
type Set uint8

// Has reports whether the slot with an index is in the set.
func (s Set) Has(i int) bool { return s>>i&1 != 0 }

// Put adds it, if in is true.
func (s *Set) Put(i int, in bool) {
	if in {
		*s |= 1 << i
	}
}

// Len returns how many are.
func (s Set) Len() int { return bits.OnesCount8(uint8(s)) }

// A Crew is what the order goes by.
type Crew struct {
	ID     group.Crew
	Groups []Group
	Slots  [group.MaxNodes]Slot
	Waited time.Duration // at full launchers, for a place that it needs
}

// A Group is the state of one of a crew's groups.
type Group struct {
	Size    int
	Dead    Set  // nodes whose shards are
	Trusted Set  // nodes that have a worker, and are not suspect
	Suspect bool // some record is
	StoodIn Set  // nodes in whose records the keeper stores what the others' rejoins ask, whenever they have no worker
	Voting  Set  // nodes that vote in the term of a leader that serves
}

// A Slot is the state of one worker's job.
type Slot struct {
	State   State
	Unread  int           // counters that its shards did not give
	Pinned  bool          // its worker may be the last to know of a write, or its place is of no use to another
	Commits uint64        // of that worker's nodes
	Life    time.Duration // that is left to it
}

// A State says whether a slot has a place.
type State uint8

// The states.
const (
	Stranded State = iota // its worker lacks the node of a group that is down, so a successor needs a place beside it
	Empty
	Asking   // it is empty, and a launcher has been asked
	Barred   // it is empty, and may not be filled just now
	Leaving  // its worker has been sent away, and the place is about to be free
	Starting // a launcher has accepted
	Unsteady // it has several workers, or one that lacks a node or is in doubt
	Steady
)

func (c *Crew) slots(is func(State) bool) (set Set) {
	for i, s := range c.Slots {
		set.Put(i, is(s.State))
	}
	return set
}

func (g Group) quorum() int { return g.Size/2 + 1 }
func (g Group) usable() Set { return (1<<g.Size - 1) &^ g.Dead }

// Viable reports whether the group has the workers that it needs. If it is down, more would not help.
func (g Group) Viable() bool { return (g.Trusted & g.usable()).Len() >= g.quorum() }

// rejoiners returns the slots that a group needs because it cannot serve before a rejoin.
func (g Group) rejoiners() Set {
	switch {
	//guard:worker-that-a-rejoin-needs-is-no-spare true
	case !g.Suspect || g.Viable():
		return 0
	case g.Dead != 0:
		return g.usable() // terms in the records are enough only if that is all of them
	}
	return g.usable() &^ g.StoodIn
}

// dead returns how many of a slot's nodes have dead shards, and how many it has.
func (c *Crew) dead(slot int) (dead, nodes int) {
	for _, g := range c.Groups {
		if slot < g.Size {
			nodes++
		}
		if g.Dead.Has(slot) {
			dead++
		}
	}
	return dead, nodes
}

// A Need is what a crew lacks.
type Need struct {
	Rank    Rank
	Slots   Set // the empty ones without which some group cannot serve
	Serving int // groups that are viable
	Gain    int // groups that those slots would complete
}

// Need finds as many empty slots as it takes to give each group a majority, or all if it must rejoin first.
// Those that are of use to the most groups come first.
func (c *Crew) Need() (n Need) {
	placed, empty := c.slots(func(s State) bool { return s >= Starting }), c.slots(func(s State) bool { return s <= Asking })
	var order, doubts [group.MaxNodes]int
	for i, s := range c.Slots {
		dead, _ := c.dead(i)
		order[i], doubts[i] = i, max(dead, s.Unread)
	}
	slices.SortStableFunc(order[:], func(a, b int) int {
		return cmp.Or(cmp.Compare(doubts[a], doubts[b]), cmp.Compare(c.Slots[b].State, c.Slots[a].State))
	})
	for _, g := range c.Groups {
		n.Slots |= g.rejoiners() & empty
	}
	for _, g := range c.Groups {
		if g.Viable() {
			n.Serving++
			continue
		}
		has := func(slots Set) bool { return (slots&g.usable()).Len() >= g.quorum() && g.rejoiners()&^slots == 0 }
		for _, i := range order {
			n.Slots.Put(i, (empty&g.usable()).Has(i) && ((placed|n.Slots)&g.usable()).Len() < g.quorum())
		}
		if !has(placed) && has(placed|n.Slots) {
			n.Gain++
		}
	}
	switch lacks := Rank(n.Slots.Len()); {
	case c.ID == group.Catalog.Crew:
		n.Rank = Catalog
	case n.Serving > 0:
		n.Rank = Serving + lacks
	default:
		n.Rank = Stopped + lacks
	}
	return n
}
