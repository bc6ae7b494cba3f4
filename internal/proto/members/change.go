package members

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// This file has every change to a list. Each may be repeated, and changes nothing if it fails.

// ErrUnknown means that the cluster has no such machine or shard.
var ErrUnknown = errors.New("is not in the cluster")

// First returns the list that a cluster file stands for.
//
// The catalog's records are on the first five shards, so those are the first shards of the first five machines
// that have any, passing over a zone once it has two. All other servers are numbered machine by machine.
// No shard gets one of the retired numbers, which the cluster's origin had given up before it was restored.
func First(specs []Spec, retired []int) List {
	l, placed := List{Issued: map[Kind]int{}}, 0
	addShard := func(m *Machine) {
		for slices.Contains(retired, l.Issued[Store]) {
			l.Issued[Store]++
		}
		if n := l.Issued[Store]; placed < len(l.Catalog) {
			// Generation 0 stands for shards 0 to 4.
			l.Catalog[placed] = group.Record{Node: group.Node(placed + 1), Shard: n, Born: group.Generation(min(n-placed, 1))}
			placed++
		}
		l.resize(m, Store, len(m.Servers[Store])+1)
	}
	inZone := map[string]int{}
	for _, s := range specs {
		m := Machine{Spec: s, Servers: map[Kind][]int{}}
		if s.Roles.Shards > 0 && placed < len(l.Catalog) && (s.Zone == "" || inZone[s.Zone] < group.MaxNodes/2) {
			inZone[s.Zone]++
			addShard(&m)
		}
		l.Machines = append(l.Machines, m)
	}
	for i := range l.Machines {
		m := &l.Machines[i]
		for len(m.Servers[Store]) < m.Roles.Shards {
			addShard(m)
		}
		for _, k := range Kinds {
			l.resize(m, k, m.Roles.Count(k))
		}
	}
	if len(retired) > 0 {
		l.Issued[Store] = max(l.Issued[Store], slices.Max(retired)+1)
	}
	l.settle()
	return l
}

// resize gives a machine so many servers of a kind.
func (l *List) resize(m *Machine, k Kind, count int) {
	for len(m.Servers[k]) < count {
		m.Servers[k] = append(m.Servers[k], l.Issued[k])
		l.Issued[k]++
	}
	if count > 0 {
		m.Servers[k] = m.Servers[k][:count]
	} else {
		delete(m.Servers, k)
	}
}

// Admit adds a machine, or gives one that is listed other roles. One that comes under the name of
// one that is gone is a new machine, with new numbers.
func (l *List) Admit(s Spec) error {
	if err := s.Roles.Check(); err != nil {
		return err
	}
	if err := l.checkSpelling(s); err != nil {
		return err
	}
	isNew := !l.Has(s.Host)
	for _, m := range l.Machines {
		switch {
		case m.Gone:
		case m.Host == s.Host && s.Roles.Shards < m.Roles.Shards:
			return fmt.Errorf("%s would go from %d shards to %d, and a shard leaves only with its machine: see `mayfly drain`", s.Host, m.Roles.Shards, s.Roles.Shards)
		case isNew && (m.Zone == "") != (s.Zone == ""):
			return fmt.Errorf("only one of %s and %s has a zone: give one to every machine, or to none (see --zone)", m.Host, s.Host)
		}
	}
	if l.Issued[Store]+s.Roles.Shards > group.MaxShard {
		return fmt.Errorf("a cluster can have had %d shards at most", group.MaxShard)
	}
	l.Respecify([]Spec{s})
	return nil
}

// Respecify is Admit for many machines that have been checked, of which none loses a shard.
func (l *List) Respecify(specs []Spec) {
	for _, s := range specs {
		if !l.Has(s.Host) {
			gone, _ := l.Machine(s.Host)
			l.forget(s.Host)
			l.Machines = append(l.Machines, Machine{Spec: s, Servers: map[Kind][]int{}, DroppedBy: gone.DroppedBy})
		}
		l.find(s.Host).Spec = s
	}
	if len(specs) > 0 {
		l.settle()
	}
}

// forget takes a machine that has left off the list. Those that stand in for it go on.
func (l *List) forget(host string) {
	gone, _ := l.Machine(host)
	for k := range keptUpTo {
		if gone.Roles.Count(k) > 0 {
			l.Forgotten = with(l.Forgotten, k, l.Forgotten[k]+1)
		}
	}
	l.Machines = slices.DeleteFunc(l.Machines, func(m Machine) bool { return m.Host == host })
}

// Drain begins to drain a machine, or with on false calls that off. It refuses one that the cluster cannot do without.
func (l *List) Drain(host string, on bool) error {
	switch m := l.find(host); {
	case m == nil:
		return fmt.Errorf("the machine %.80q %w", host, ErrUnknown)
	case m.Gone && !on:
		return fmt.Errorf("%s has left: to use it again, join it with an empty data folder", host)
	case m.Gone:
		return nil
	}
	return l.IfSpared(func(l *List) error { l.find(host).Draining = on; return nil })
}

// Drop is Drain for a machine that some host's cluster file has lost. The same edit reaches every file, however
// late. So while the first host to pass it on lives, only that one's can be a new edit.
func (l *List) Drop(host, by string) {
	m, _ := l.Machine(host)
	//guard:late-edit-drains-no-machine-again false && m.Gone
	if m.DroppedBy != by && l.isAlive(m.DroppedBy) {
		return
	}
	if l.Drain(host, true) == nil && by != host { // if it cannot be spared, `mayfly machines` goes on showing it
		l.find(host).DroppedBy = by
	}
}

// DrainShard is Drain for one shard. That goes on running, with no records, for as long as its machine does.
func (l *List) DrainShard(number int, on bool) error {
	if number < 0 || number >= l.Issued[Store] {
		return fmt.Errorf("%s %w", ID(Store, number), ErrUnknown)
	}
	if on == slices.Contains(l.Draining, number) {
		return nil
	}
	return l.IfSpared(func(l *List) error {
		if l.Draining = slices.DeleteFunc(l.Draining, func(n int) bool { return n == number }); on {
			l.Draining = append(l.Draining, number)
		}
		return nil
	})
}

// SetDead notes that a machine has been silent for long, or is back.
func (l *List) SetDead(host string, dead bool) {
	if l.Has(host) {
		l.find(host).Dead = dead
		l.settle()
	}
}

// SetSilent notes that a shard has answered no keeper for long, or has answered one.
func (l *List) SetSilent(shard int, silent bool) {
	if i := slices.Index(l.Silent, shard); i < 0 && silent {
		l.Silent = append(l.Silent, shard)
	} else if i >= 0 && !silent {
		l.Silent = slices.Delete(l.Silent, i, i+1)
	}
}

// Remove has a machine leave, if it is draining and is no seed. The caller has seen that its shards hold no record.
func (l *List) Remove(host string) {
	if m := l.find(host); m != nil && m.Draining && !l.IsSeed(*m) {
		m.Gone, m.Draining, m.Dead = true, false, false
		l.settle()
	}
}

// CanRename reports whether Rename would change anything: one host is listed and stays, and the other has never been.
func (l List) CanRename(from, to string) bool {
	return l.Has(from) && !l.find(from).Draining && l.find(to) == nil
}

// Rename gives a machine another host.
func (l *List) Rename(from, to string) {
	if l.CanRename(from, to) {
		l.find(from).Host = to
	}
}

// SetCatalog notes where the catalog's records are, unless the list knows of a later move.
func (l *List) SetCatalog(p *group.Placement) {
	if p.Generation() > l.Catalog.Generation() {
		l.Catalog = *p
		l.settle()
	}
}
