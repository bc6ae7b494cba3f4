// Package topology turns a list of machines into the list of a cluster's
// servers: what each is called, where it runs and which ports it has. It is
// pure, so every machine that has the same list draws the same map.
package topology

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/ferrybook/mayfly/internal/proto/members"
)

// These are as in package members.
type (
	Kind  = members.Kind
	Roles = members.Roles
)

const (
	Store    = members.Store
	Mailbox  = members.Mailbox
	Launcher = members.Launcher
	Keeper   = members.Keeper
	Gateway  = members.Gateway

	MaxPerKind = members.MaxPerKind
)

// Kinds lists the kinds of server, each after those that it needs.
var Kinds = members.Kinds

// A Machine runs one `up`.
type Machine struct {
	Host string
	Zone string // empty if the cluster has no zones
	Roles
	Control string // host:port of its `up`; see Topology.Locate
}

// A Server is one long-lived process.
type Server struct {
	Kind     Kind
	Number   int    // among the cluster's servers of its kind, from 0
	Host     string // empty for a shard that is gone
	Zone     string
	Draining bool // its machine is
	Place    int  // among its machine's servers of its kind, from 0

	// Address is the host:port for the server's work, and Control the one for
	// asking about it. See Topology.Locate.
	Address, Control string
}

// ID returns the name of the server with a kind and number.
func ID(k Kind, number int) string { return members.ID(k, number) }

// ID returns the server's name.
func (s Server) ID() string { return ID(s.Kind, s.Number) }

// Gone reports whether a shard has left the cluster with its machine.
func (s Server) Gone() bool { return s.Host == "" }

// A Topology is the map of a cluster.
type Topology struct {
	List members.List // that it is drawn from
	// Machines are those that are called and waited for: none that is gone, and of the dead only the seeds.
	Machines []Machine
	// Servers has every shard that there has been, by number, and those of the other kinds that are in use.
	Servers map[Kind][]Server
}

// Of returns the map by which a machine goes. It has heard from some hosts that the list still calls dead.
func Of(l members.List, self string, returned ...string) Topology {
	t := Topology{List: l, Servers: map[Kind][]Server{}}
	for n := range l.Issued[Store] {
		t.Servers[Store] = append(t.Servers[Store], Server{Kind: Store, Number: n})
	}
	scarce := map[Kind]bool{}
	for _, need := range members.Needs {
		scarce[need.Kind] = !l.Meets(need)
	}
	for _, m := range l.Machines {
		if m.Gone && m.Host != self {
			continue
		}
		//guard:dead-machine-is-not-waited-for true
		//guard:dead-seed-is-still-waited-for l.IsSeed(m) => false
		if !m.Dead || m.Host == self || l.IsSeed(m) {
			t.Machines = append(t.Machines, Machine{Host: m.Host, Zone: m.Zone, Roles: m.Runs()})
		}
		for k, numbers := range m.Servers {
			for place, n := range numbers {
				switch s := (Server{Kind: k, Number: n, Host: m.Host, Zone: m.Zone, Draining: m.Draining, Place: place}); {
				case k == Store:
					t.Servers[k][n] = s
				case !m.Dead || m.Host == self || scarce[k] || slices.Contains(returned, m.Host): // the catalog may need it, in order to hear that its machine is back
					t.Servers[k] = append(t.Servers[k], s)
				}
			}
		}
	}
	return t
}

// Specs returns what a cluster file says of its machines.
func Specs(machines []Machine) (specs []members.Spec) {
	for _, m := range machines {
		specs = append(specs, members.Spec{Host: m.Host, Zone: m.Zone, Roles: m.Roles})
	}
	return specs
}

// New returns the map of a new cluster whose machines run just what they are given.
func New(machines []Machine) Topology {
	specs := Specs(machines)
	for i := range specs {
		specs[i].Exact = true
	}
	t := Of(members.First(specs, nil), "")
	t.Machines = slices.Clone(machines)
	return t
}

// PortSpan is how many ports, from the base port on, a machine may use.
const PortSpan = 200 + 2*MaxPerKind*5

// Locate gives every machine and server its addresses. at returns the host:port
// of one of a machine's ports, each of which has a fixed offset below PortSpan.
func (t Topology) Locate(at func(host string, offset int) string) {
	for i, m := range t.Machines {
		t.Machines[i].Control = at(m.Host, 0)
	}
	for i, k := range Kinds {
		for n := range t.Servers[k] {
			s := &t.Servers[k][n]
			if k == Store && s.Gone() {
				continue
			}
			offset := 200 + 2*MaxPerKind*i + s.Place
			s.Address = at(s.Host, offset)
			s.Control = s.Address // a launcher or keeper has the one port
			if k != Launcher && k != Keeper {
				s.Control = at(s.Host, offset+MaxPerKind)
			}
		}
	}
}

// Find returns the server with an ID.
func (t Topology) Find(id string) (Server, bool) {
	kind, _, _ := strings.Cut(id, "-")
	for _, s := range t.Servers[Kind(kind)] {
		if s.ID() == id && !s.Gone() {
			return s, true
		}
	}
	return Server{}, false
}

// IsID reports whether id could name a server of a kind.
func IsID(k Kind, id string) bool {
	number, err := strconv.Atoi(strings.TrimPrefix(id, string(k)+"-"))
	return err == nil && id == ID(k, number)
}

// Machine returns the machine with a host.
func (t Topology) Machine(host string) (Machine, bool) {
	i := slices.IndexFunc(t.Machines, func(m Machine) bool { return m.Host == host })
	if i < 0 {
		return Machine{}, false
	}
	return t.Machines[i], true
}

// Seeds returns the machines that the others ask which cluster this is: those of
// the catalog's records.
func (t Topology) Seeds() (seeds []Machine) {
	var hosts []string
	for _, r := range t.List.Catalog {
		if r.Node != 0 && r.Shard < len(t.Servers[Store]) {
			hosts = append(hosts, t.Servers[Store][r.Shard].Host)
		}
	}
	for _, host := range slices.Compact(hosts) {
		machine, _ := t.Machine(host)
		seeds = append(seeds, machine)
	}
	return seeds
}

// FewSeeds returns the seeds' hosts if there are under three, as when others have joined a single machine. Otherwise it is nil.
// One may then have most of a route's records, and another's death must not stop those.
func (t Topology) FewSeeds() (hosts []string) {
	for _, seed := range t.Seeds() {
		if !slices.Contains(hosts, seed.Host) { // of so few machines, some are listed twice
			hosts = append(hosts, seed.Host)
		}
	}
	if len(hosts) >= 3 {
		return nil
	}
	return hosts
}

// Witnesses returns the machines whose word on how far a shard has come is relied on: the seeds, and those with
// a keeper or a gateway. The seeds alone would not do, since they go back in time with their own shards.
func (t Topology) Witnesses() (witnesses []Machine) {
	seeds := t.Seeds()
	for _, m := range t.Machines {
		//guard:keepers-machine-is-witness m.Count(Keeper)+m.Count(Gateway) => m.Count(Gateway)
		//guard:gateways-machine-is-witness m.Count(Keeper)+m.Count(Gateway) => m.Count(Keeper)
		if m.Count(Keeper)+m.Count(Gateway) > 0 || slices.Contains(seeds, m) {
			witnesses = append(witnesses, m)
		}
	}
	return witnesses
}

// ShardsInUse counts the shards that have not left the cluster.
func (t Topology) ShardsInUse() (n int) {
	for _, s := range t.Servers[Store] {
		if !s.Gone() {
			n++
		}
	}
	return n
}

// On returns the servers of one machine, in the order of Kinds.
func (t Topology) On(host string) (servers []Server) {
	for _, k := range Kinds {
		for _, s := range t.Servers[k] {
			if s.Host == host {
				servers = append(servers, s)
			}
		}
	}
	return servers
}

// ShardsOn returns the numbers of one machine's shards.
func (t Topology) ShardsOn(host string) (numbers []int) {
	for _, s := range t.Servers[Store] {
		if s.Host == host {
			numbers = append(numbers, s.Number)
		}
	}
	return numbers
}

// Hosts returns the machine of each server of a kind, by number.
func (t Topology) Hosts(k Kind) (hosts []string) {
	for _, s := range t.Servers[k] {
		hosts = append(hosts, s.Host)
	}
	return hosts
}

// Zones returns the zone of each server of a kind, by number, or nil if there are no zones.
func (t Topology) Zones(k Kind) (zones []string) {
	for _, s := range t.Servers[k] {
		zones = append(zones, s.Zone)
	}
	if strings.Join(zones, "") == "" {
		return nil
	}
	return zones
}

// Check returns an error unless the cluster can keep its promises. On several
// machines that includes surviving the loss of any one, and with zones the loss of any zone.
// outside names, for each kind of server that an outside service stands in for, the setting that says so.
func (t Topology) Check(outside map[Kind]string) error {
	for _, m := range t.Machines {
		if err := m.Check(); err != nil {
			return fmt.Errorf("%s: %w", m.Host, err)
		}
		if first := t.Machines[0]; (m.Zone == "") != (first.Zone == "") {
			return fmt.Errorf("only one of %s and %s has a zone: give one to every machine, or to none", first.Host, m.Host)
		}
	}
	var errs []error
	for _, need := range members.Needs {
		hosts := t.Hosts(need.Kind)
		machines := len(slices.Compact(slices.Sorted(slices.Values(hosts))))
		switch {
		case outside[need.Kind] != "":
			if len(hosts) > 0 {
				errs = append(errs, fmt.Errorf("there are %s, but the setting %s replaces them", need.What, outside[need.Kind]))
			}
		case len(t.Machines) == 1 && len(hosts) < need.Alone:
			errs = append(errs, fmt.Errorf("%s: there are %d and there must be at least %d (%s)", need.What, len(hosts), need.Alone, need.Why))
		case len(t.Machines) > 1 && machines < need.Spread:
			errs = append(errs, fmt.Errorf("%s: they are on %d machines and must be on at least %d (%s)", need.What, machines, need.Spread, need.Why))
		case len(t.Machines) > 1 && need.OverZones(t.zonesWith(need.Kind)) < need.Spread:
			errs = append(errs, fmt.Errorf("%s: they must be on %d machines of which no zone has more than %d (%s)", need.What, need.Spread, need.Spread/2, need.Why))
		}
	}
	return errors.Join(errs...)
}

// zonesWith returns the zone of each machine with servers of a kind.
func (t Topology) zonesWith(k Kind) (zones []string) {
	for _, m := range t.Machines {
		if m.Count(k) > 0 {
			zones = append(zones, m.Zone)
		}
	}
	return zones
}
