// Package members is the list of a cluster's machines: what each runs, and whether it is dead, draining or gone.
//
// The catalog holds the list, and every other is a copy with its revision. Each server has a number
// that no other of its kind ever gets, so a copy that is out of date lacks servers, and mistakes none.
package members

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A List is a cluster's machines. Whoever changes one clones it first.
type List struct {
	// Cluster is the ID of the cluster whose catalog has held the list, and Revision counts its changes
	// there. A list that is drawn from a cluster file has neither.
	Cluster  string `json:"cluster,omitempty"`
	Revision uint64 `json:"revision,omitempty"`
	// Alone says that the one machine goes by its flags, and has no ports that another could reach.
	Alone bool `json:"alone,omitempty"`

	Machines []Machine    `json:"machines"`           // in the order that they came
	Issued   map[Kind]int `json:"issued"`             // how many numbers have been given out
	Draining []int        `json:"draining,omitempty"` // shards that are drained by themselves, and not with their machines
	// Forgotten counts the machines that were given a kind of server, and have left, and whose names are in use again.
	Forgotten map[Kind]int `json:"forgotten,omitempty"`

	// Silent has the shards that no keeper has reached for --move-after. Their records are rebuilt on others.
	Silent []int `json:"silent,omitempty"`
	// Catalog is where the catalog's records are. Their machines are the seeds.
	Catalog group.Placement `json:"catalog"`

	// A machine that is Alone has neither of these.
	Settings Settings `json:"settings,omitempty"`
	// NodesPerWorker repeats the catalog's packing, with 0 for auto. It is nil until there is one.
	NodesPerWorker *int `json:"nodes_per_worker,omitempty"`
}

// A Spec is what an operator says of a machine.
type Spec struct {
	Host  string `json:"host"`
	Zone  string `json:"zone,omitempty"` // empty if the cluster has no zones
	Roles Roles  `json:"roles"`
	// Exact says that it runs no more than that, even as a seed.
	Exact bool `json:"exact,omitempty"`
}

// A Machine runs one `up`.
type Machine struct {
	Spec
	Servers map[Kind][]int `json:"servers"` // the numbers of those that it runs

	// Dead says that it has been silent for --move-after. Nobody waits for it, until it is back and says so.
	Dead bool `json:"dead,omitempty"`
	// Draining says that its records are being moved off. It is then Gone, for good.
	Draining bool `json:"draining,omitempty"`
	Gone     bool `json:"gone,omitempty"`
	// DroppedBy is the first host whose cluster file has lost this one. It outlasts the drain, and a return under the same name.
	DroppedBy string `json:"dropped_by,omitempty"`
}

// Runs returns how many servers the machine has, with those that it has been given as a seed.
func (m Machine) Runs() Roles {
	s := m.Servers
	return Roles{len(s[Store]), len(s[Mailbox]), len(s[Launcher]), len(s[Keeper]), len(s[Gateway])}
}

// stays reports whether the cluster can count on the machine.
func (m Machine) stays() bool { return !m.Dead && !m.leaves() }

func (m Machine) leaves() bool { return m.Draining || m.Gone }

// A Shard is what a planner needs to know of one.
type Shard struct {
	Host, Zone string
	// Draining says that its records are to be moved off, and that it gets no new one. One that is Gone is Draining too.
	Draining   bool
	Dead, Gone bool // as its machine is
	Silent     bool // see List
}

// Shards returns every shard that the cluster has had, by number.
func (l List) Shards() []Shard {
	shards := slices.Repeat([]Shard{{Draining: true, Gone: true}}, l.Issued[Store])
	for _, m := range l.Machines {
		for _, n := range m.Servers[Store] {
			shards[n] = Shard{m.Host, m.Zone, m.leaves() || slices.Contains(l.Draining, n), m.Dead, m.Gone, slices.Contains(l.Silent, n)}
		}
	}
	return shards
}

// Machine returns the machine with a host, which may be gone.
func (l List) Machine(host string) (Machine, bool) {
	if m := l.find(host); m != nil {
		return *m, true
	}
	return Machine{}, false
}

// Has reports whether a host is listed, and is not gone.
func (l List) Has(host string) bool {
	m := l.find(host)
	return m != nil && !m.Gone
}

func (l List) find(host string) *Machine {
	for i := range l.Machines {
		if l.Machines[i].Host == host {
			return &l.Machines[i]
		}
	}
	return nil
}

// HostOf returns the name that a machine of another list has on this one, or "" if it is not there, or is gone.
func (l List) HostOf(m Machine) string {
	for _, listed := range l.Machines {
		for k, numbers := range m.Servers {
			if !listed.Gone && slices.ContainsFunc(numbers, func(n int) bool { return slices.Contains(listed.Servers[k], n) }) {
				return listed.Host
			}
		}
	}
	return ""
}

// IsSeed reports whether a machine has one of the catalog's records.
func (l List) IsSeed(m Machine) bool {
	return slices.ContainsFunc(l.Catalog[:], func(r group.Record) bool { return r.Node != 0 && slices.Contains(m.Servers[Store], r.Shard) })
}

// A Version orders the lists of one cluster.
type Version struct {
	Generation group.Generation `json:"generation,omitempty"` // of the catalog's placement
	Revision   uint64           `json:"revision,omitempty"`
}

// Version returns the list's.
func (l List) Version() Version { return Version{l.Catalog.Generation(), l.Revision} }

// After reports whether v overrules another. The catalog's moves count first: seeds that were
// replaced, and have come back together from old snapshots, could change a list of their own many times.
func (v Version) After(other Version) bool {
	//guard:list-of-retired-seeds-overrules-nothing cmp.Compare(v.Generation, other.Generation) => 0
	return cmp.Or(cmp.Compare(v.Generation, other.Generation), cmp.Compare(v.Revision, other.Revision)) > 0
}

// After returns a list that is drawn from flags or a file, as the successor of one that the catalog has held.
func (l List) After(held List) List {
	next := held.Clone()
	l = l.Clone()
	if held.Revision == 0 {
		return l
	}
	next.Alone, next.Machines, next.Issued = l.Alone, l.Machines, l.Issued
	if l.Alone {
		next.Settings, next.NodesPerWorker = nil, nil
	}
	next.settle()
	return next
}

// Continues reports whether no shard of an earlier list has been given to another host.
func (l List) Continues(earlier List) bool {
	now := l.Shards()
	for n, was := range earlier.Shards() {
		if n >= len(now) || now[n].Host != "" && now[n].Host != was.Host {
			return false
		}
	}
	return true
}

// Check returns an error if the list names a number that it has not given out.
func (l List) Check() error {
	if issued := l.Issued[Store]; issued < 0 || issued > group.MaxShard {
		return fmt.Errorf("it has %d shards", issued)
	}
	for _, m := range l.Machines {
		for k, numbers := range m.Servers {
			if slices.ContainsFunc(numbers, func(n int) bool { return n < 0 || n >= l.Issued[k] }) {
				return fmt.Errorf("%s has a %s whose number was never given out", m.Host, k)
			}
		}
	}
	return nil
}

// Clone returns a list that shares nothing with l.
func (l List) Clone() List {
	l.Machines, l.Issued, l.Draining = slices.Clone(l.Machines), maps.Clone(l.Issued), slices.Clone(l.Draining)
	l.Silent, l.Forgotten = slices.Clone(l.Silent), maps.Clone(l.Forgotten)
	for i, m := range l.Machines {
		l.Machines[i].Servers = maps.Clone(m.Servers)
		for k, numbers := range m.Servers {
			l.Machines[i].Servers[k] = slices.Clone(numbers)
		}
	}
	return l
}
