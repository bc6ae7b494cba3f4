// Package trust decides which disks are to be trusted, so that groups can go on without shards that are absent.
//
// After a restart a record may be old, and the only copy of a write may then be on an absent shard. Nothing can
// show that it is not, so the group waits. An operator can take that risk, at the time with `mayfly trust-disks`,
// or a part of it beforehand with --trust-disks-after. Both come here, and give the shards a [quorum.Warrant].
//
// The package is pure. Package admin looks and acts, and so does the simulator. See journal/decisions/trust-disks.md.
package trust

import (
	"errors"
	"maps"
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/quorum"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/store"
)

// A Look is what has been found of a cluster. Its maps are by shard.
type Look struct {
	// Absent has the shards that have been silent or full for long enough to be done without.
	Absent map[int]bool
	// Vigils has those that do not serve until they have heard from some seeds.
	Vigils map[int]shard.Vigil
	// Warrants has what each shard that answers has stored.
	Warrants    map[int]quorum.Warrant
	Inventories []records.Inventory
	// Earlier has those of the groups that BeforeMoves returns.
	Earlier []records.Inventory
}

// BeforeMoves returns each group whose inventory shows an unfinished move, with the old record in the new one's place.
func (l Look) BeforeMoves() (groups []group.Group) {
	for _, inv := range l.Inventories {
		for _, r := range inv.Records {
			if r.Replaces != nil {
				groups = append(groups, inv.Group.With(r.Replaces.Record))
			}
		}
	}
	return groups
}

// A Plan is the least trust that lets as many groups go on as can.
type Plan struct {
	Warrants map[int]quorum.Warrant // to be given, by shard
	Without  []int                  // the shards that are absent
	Trust    quorum.Trust           // the most that any of them gives
	// GoOn has the groups that can then go on, whether or not they wait now. Stuck has those that would still wait for a shard.
	GoOn, Stuck []group.Group
}

// The reasons for which nothing is to be done.
var (
	ErrNotNeeded  = errors.New("no route waits for a shard that is silent or full")
	ErrCannotHelp = errors.New("trusting the disks cannot help")
)

// Plan returns what to do, if no disk may be trusted further than most. With an error it has no warrants.
func (l Look) Plan(most quorum.Trust) (Plan, error) {
	p := Plan{Warrants: map[int]quorum.Warrant{}}
	for _, inv := range l.Inventories {
		switch {
		//guard:wait-trusts-no-disk-alone most => max(most, quorum.Alone)
		case l.goesOn(inv, nil) || p.help(l, inv, most):
			p.GoOn = append(p.GoOn, inv.Group)
		case len(l.missing(inv))+inv.Count(records.Unreachable) > 0:
			p.Stuck = append(p.Stuck, inv.Group)
		}
	}
	switch {
	case len(p.Warrants)+len(p.Stuck) == 0:
		return p, ErrNotNeeded
	// No record rejoins without the catalog.
	//guard:no-disk-is-trusted-if-catalog-would-still-wait slices.ContainsFunc(p.Stuck, group.Group.IsCatalog) => false
	case len(p.Warrants) == 0 || slices.ContainsFunc(p.Stuck, group.Group.IsCatalog):
		return Plan{GoOn: p.GoOn, Stuck: p.Stuck}, ErrCannotHelp
	}
	p.Without = slices.Sorted(maps.Keys(l.Absent))
	return p, nil
}

// help adds the least warrants with which a group goes on, and reports whether there are any.
func (p *Plan) help(l Look, inv records.Inventory, most quorum.Trust) bool {
	for trust := quorum.InPairs; trust <= most; trust++ {
		warrants := l.warrantsFor(inv, trust)
		if !l.goesOn(inv, warrants) {
			continue
		}
		for _, number := range slices.Sorted(maps.Keys(warrants)) {
			p.Warrants[number] = p.Warrants[number].Add(warrants[number])
		}
		p.Trust = max(p.Trust, trust)
		return true
	}
	return false
}

// missing lists the shards that a group would do without. For a move's new record that is the old one's,
// if it cannot inherit from there. A warrant holds for every group, so it must name no shard that answers.
func (l Look) missing(inv records.Inventory) (shards []int) {
	for i, r := range inv.Records {
		if number := inv.Group.Shards[i]; l.Absent[number] {
			shards = append(shards, number)
		} else if r.New() && l.Absent[r.Replaces.Shard] {
			//guard:warrant-names-no-shard-that-answers r.Replaces.Shard => number
			shards = append(shards, r.Replaces.Shard)
		}
	}
	return shards
}

// old returns the record that a move's new one inherits from, or has inherited from, unless its shard is absent.
func (l Look) old(g group.Group, r records.Record) (_ records.Record, ok bool) {
	if r.Replaces == nil || r.Bereft() || r.Closed() || l.Absent[r.Replaces.Shard] {
		return records.Record{}, false
	}
	n := r.Replaces.Node
	for _, inv := range l.Earlier {
		if inv.Group.ID == g.ID && inv.Group.Record(n) == r.Replaces.Record {
			return inv.Records[n-1], true
		}
	}
	return records.Record{}, false
}

// warrantsFor returns a warrant for each shard that has a suspect record of a group, or that would serve one if it had that.
// Both ends of an unfinished move get one.
func (l Look) warrantsFor(inv records.Inventory, trust quorum.Trust) map[int]quorum.Warrant {
	warrants := map[int]quorum.Warrant{}
	give := func(number int, boot store.Boot, suspect bool) {
		w, without := quorum.Warrant{Boot: boot, Without: map[int]quorum.Trust{}}, l.missing(inv)
		switch vigil, waits := l.Vigils[number]; {
		//guard:seed-is-waited-for-until-it-is-absent !l.Absent[seed] => false
		case waits && !slices.ContainsFunc(vigil.Shards, func(seed int) bool { return !l.Absent[seed] }):
			w.Boot, without = vigil.Boot, append(without, vigil.Shards...)
		case waits || l.Absent[number] || !suspect:
			return
		}
		for _, absent := range without {
			w.Without[absent] = trust
		}
		if len(without) > 0 {
			warrants[number] = w
		}
	}
	for i, r := range inv.Records {
		old, moving := l.old(inv.Group, r)
		if give(inv.Group.Shards[i], r.Boot, moving || r.Condition == records.Intact && !r.Trusted()); moving {
			give(r.Replaces.Shard, old.Boot, old.Boot != 0)
		}
	}
	return warrants
}

// goesOn reports whether a group's records can rejoin, once their shards have some more warrants.
func (l Look) goesOn(inv records.Inventory, more map[int]quorum.Warrant) bool {
	warrantOf := func(number int) quorum.Warrant {
		if given, isGiven := more[number]; isGiven {
			return l.Warrants[number].Add(given)
		}
		return l.Warrants[number]
	}
	weighed := make([]quorum.Record, len(inv.Records))
	for i, r := range inv.Records {
		number := inv.Group.Shards[i]
		_, isGiven := more[number]
		old, moving := l.old(inv.Group, r)
		switch vigil, waits := l.Vigils[number]; {
		case waits && isGiven: // nobody can read its record yet, so it is taken for a suspect
			weighed[i] = quorum.Record{Boot: vigil.Boot, Lost: vigil.Lost}
		case waits || l.Absent[number]:
		case moving:
			weighed[i] = l.heir(r, old, warrantOf(r.Replaces.Shard))
		case r.Condition == records.Unreachable:
			weighed[i].Awaits = r.Awaits()
		case r.Condition == records.Intact:
			weighed[i] = quorum.Record{Boot: r.Boot, Trusted: r.Trusted(), Fresh: r.Fresh()}
		default:
			weighed[i] = quorum.Record{Boot: r.Boot, Lost: true}
		}
		weighed[i].Warrant = warrantOf(number)
	}
	return !inv.Stopped() && quorum.Suffice(inv.Group, weighed)
}

// heir returns what a move's new record is once it has inherited, given the warrant of the old one's shard.
func (l Look) heir(r, old records.Record, warrant quorum.Warrant) quorum.Record {
	boot, lost, whole := old.Boot, old.Lost(), r.HasInherited(old.View) || r.New() && !old.Fresh()
	if vigil, waits := l.Vigils[r.Replaces.Shard]; waits && warrant.Boot == vigil.Boot {
		boot, lost, whole = vigil.Boot, vigil.Lost, !vigil.Lost
	}
	switch {
	case r.New() && boot == 0:
		return quorum.Record{Awaits: r.Awaits()}
	case r.New() && lost:
		return quorum.Record{Boot: r.Boot, Lost: true}
	case !whole:
		return quorum.Record{Boot: r.Boot, Fresh: true}
	}
	return quorum.Record{Boot: r.Boot, Fresh: true, Old: &quorum.Record{Boot: boot, Warrant: warrant}}
}
