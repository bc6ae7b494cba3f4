package members

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A Need says how many servers of a kind a cluster must have, to keep its promises.
type Need struct {
	Kind          Kind
	Alone, Spread int // processes on a lone machine; machines among several
	What, Why     string
}

// Needs has one for each kind but gateways, which a library client does without.
var Needs = []Need{
	{Store, group.MaxNodes, group.MaxNodes, "shards", "a route's five records are kept apart"},
	{Launcher, 1, group.MaxNodes, "launchers", "a route's five workers are kept apart"},
	{Keeper, 1, 2, "keepers", "they keep the nodes staffed"},
	{Mailbox, 1, 2, "mailboxes", "they carry all messages, unless the setting nats names other servers"},
}

// OverZones counts some machines, given their zones, but in no zone more than half of those that are needed.
func (n Need) OverZones(zones []string) (machines int) {
	inZone := map[string]int{}
	for _, zone := range zones {
		if inZone[zone]++; zone == "" || inZone[zone] <= n.Spread/2 {
			machines++
		}
	}
	return machines
}

// IfSpared makes a change, unless that would leave a need unmet, or further from being met.
func (l *List) IfSpared(change func(*List) error) error {
	next := l.Clone()
	if err := change(&next); err != nil {
		return err
	}
	next.settle()
	had, _ := l.supply(Gateway, false)
	if has, _ := next.supply(Gateway, false); had > 0 && has == 0 {
		return errors.New("that would leave no gateway: add one first")
	}
	for _, need := range Needs {
		for _, withDead := range []bool{true, false} {
			had, hadZones := l.supply(need.Kind, withDead)
			has, zones := next.supply(need.Kind, withDead)
			which := "machines"
			if !withDead {
				which = "machines that are not dead"
			}
			switch {
			case has < min(had, need.Alone):
				return fmt.Errorf("that would leave %d %s on the cluster's %s, and there must be at least %d (%s): add some first", has, need.What, which, need.Alone, need.Why)
			case len(zones) < min(len(hadZones), need.Spread):
				return fmt.Errorf("that would leave %s on %d %s, and they must be on at least %d (%s): add a machine first", need.What, len(zones), which, need.Spread, need.Why)
			case need.OverZones(zones) < min(need.OverZones(hadZones), need.Spread):
				return fmt.Errorf("the %s must stay on %d %s, of which no zone has more than %d (%s): add a machine first", need.What, need.Spread, which, need.Spread/2, need.Why)
			}
		}
	}
	*l = next
	return nil
}

// Spare returns some specs as far as the cluster can afford them now. If IfSpared refuses what they take away of one
// kind of server, their machines keep that. A file is sound as a whole, but it may count on machines that have yet to join.
func (l List) Spare(specs []Spec, needless ...Kind) []Spec {
	granted := slices.Clone(specs)
	for i, s := range specs {
		if m := l.find(s.Host); m != nil && !m.Gone {
			for _, k := range Kinds[1:] {
				*granted[i].Roles.of(k) = max(s.Roles.Count(k), m.Roles.Count(k))
			}
		}
	}
	for _, k := range Kinds[1:] { // no shard is ever taken away
		fewer := slices.Clone(granted)
		for i, s := range specs {
			*fewer[i].Roles.of(k) = s.Roles.Count(k)
		}
		if slices.Equal(fewer, granted) {
			continue
		}
		trial := l.Clone()
		trial.Respecify(granted)
		//guard:edit-takes-no-server-that-is-needed slices.Contains(needless, k) => true
		if slices.Contains(needless, k) || trial.IfSpared(func(l *List) error { l.Respecify(fewer); return nil }) == nil {
			granted = fewer
		}
	}
	return granted
}

// Meets reports whether enough machines that stay have the servers of a need.
func (l List) Meets(n Need) bool {
	_, zones := l.supply(n.Kind, false)
	return len(zones) >= n.Spread
}

// supply counts the servers of a kind that are not draining, and returns the zone of each machine with any.
func (l List) supply(k Kind, withDead bool) (servers int, zones []string) {
	for _, m := range l.Machines {
		open := slices.DeleteFunc(slices.Clone(m.Servers[k]), func(n int) bool { return k == Store && slices.Contains(l.Draining, n) })
		if len(open) > 0 && !m.leaves() && (withDead || !m.Dead) {
			servers, zones = servers+len(open), append(zones, m.Zone)
		}
	}
	return servers, zones
}

// keptUpTo is on how many machines a kind of server is kept, if it has been on that many. It is never kept on just one.
var keptUpTo = map[Kind]int{Mailbox: 3, Launcher: group.MaxNodes, Keeper: 2}

// settle gives each machine the servers of its Spec, and the seeds what more the catalog needs: a
// keeper each, and mailbox servers and launchers in place of those that are dead or leaving.
// If too few seeds stay, those go to other machines with shards, of which the next seeds will be.
func (l *List) settle() {
	for _, k := range Kinds {
		standIns := l.standIns(k)
		for i := range l.Machines {
			switch m := &l.Machines[i]; {
			case m.Gone && k != Store:
				l.resize(m, k, 0)
			case slices.Contains(standIns, m):
				l.resize(m, k, 1)
			default:
				l.resize(m, k, m.Roles.Count(k))
			}
		}
	}
}

// standIns returns the machines that are to run a server of a kind, although their Specs have none.
func (l *List) standIns(k Kind) (chosen []*Machine) {
	var willing []*Machine
	given, staying, inZone := l.Forgotten[k], 0, map[string]int{}
	for i := range l.Machines {
		m := &l.Machines[i]
		asSeed := k == Keeper && m.Roles.Keepers == 0 && !m.Exact && l.IsSeed(*m)
		if asSeed {
			chosen = append(chosen, m)
		}
		switch {
		case asSeed || m.Roles.Count(k) > 0:
			if given++; m.stays() {
				staying++
				inZone[m.Zone]++
			}
		case m.stays() && !m.Exact && m.Roles.Shards > 0:
			willing = append(willing, m)
		}
	}
	isNoSeed := func(m *Machine) int {
		if l.IsSeed(*m) {
			return 0
		}
		return 1
	}
	slices.Reverse(willing) // the youngest are the least likely to be replaced next
	for ; (given > 0 || k == Keeper) && staying < min(max(given, 2), keptUpTo[k]) && len(willing) > 0; staying++ {
		best := slices.MinFunc(willing, func(a, b *Machine) int {
			return cmp.Or(len(b.Servers[k])-len(a.Servers[k]), isNoSeed(a)-isNoSeed(b), inZone[a.Zone]-inZone[b.Zone])
		})
		chosen, willing = append(chosen, best), slices.DeleteFunc(willing, func(m *Machine) bool { return m == best })
		inZone[best.Zone]++
	}
	return chosen
}
