// Package topology turns a list of machines into the list of a cluster's
// servers: what each is called, where it runs and which ports it has. It is
// pure, so every machine that reads the same cluster file draws the same map.
package topology

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A Kind is a kind of server, as the admin API names it.
type Kind string

const (
	Store    Kind = "store"
	Mailbox  Kind = "mailbox"
	Launcher Kind = "launcher"
	Keeper   Kind = "keeper"
	Gateway  Kind = "gateway"
)

// Kinds lists the kinds of server, each after those that it needs.
var Kinds = []Kind{Store, Mailbox, Launcher, Keeper, Gateway}

// Roles say how many servers of each kind a machine runs.
type Roles struct {
	Shards, Mailboxes, Launchers, Keepers, Gateways int
}

// MaxPerKind is the most servers of one kind on one machine.
const MaxPerKind = 100

// Count returns how many servers of a kind there are.
func (r Roles) Count(k Kind) int {
	return map[Kind]int{Store: r.Shards, Mailbox: r.Mailboxes, Launcher: r.Launchers, Keeper: r.Keepers, Gateway: r.Gateways}[k]
}

func (r *Roles) add(o Roles) {
	*r = Roles{r.Shards + o.Shards, r.Mailboxes + o.Mailboxes, r.Launchers + o.Launchers, r.Keepers + o.Keepers, r.Gateways + o.Gateways}
}

// Check returns an error unless one machine can run that many.
func (r Roles) Check() error {
	for _, k := range Kinds {
		if n := r.Count(k); n < 0 || n > MaxPerKind {
			return fmt.Errorf("%d %s processes on a machine, where there may be 0 to %d", n, k, MaxPerKind)
		}
	}
	if r == (Roles{}) {
		return errors.New("there is nothing to run: give it shards, mailboxes, launchers, keepers or gateways")
	}
	return nil
}

// A Machine runs one `up`.
type Machine struct {
	Host string
	Zone string // empty if the cluster has no zones
	Roles
	Control string // host:port of its `up`; see Topology.Locate
}

// A Server is one long-lived process.
type Server struct {
	Kind   Kind
	Number int // among the cluster's servers of its kind, from 0
	Host   string
	Zone   string
	Place  int // among its machine's servers of its kind, from 0

	// Address is the host:port for the server's work, and Control the one for
	// asking about it. See Topology.Locate.
	Address, Control string
}

// ID returns the name of the server with a kind and number.
func ID(k Kind, number int) string { return string(k) + "-" + strconv.Itoa(number) }

// ID returns the server's name.
func (s Server) ID() string { return ID(s.Kind, s.Number) }

// A Topology is the map of a cluster.
type Topology struct {
	Machines []Machine
	Servers  map[Kind][]Server // by number
}

// New numbers the servers of a list of machines.
//
// The catalog's records are on shards 0 to 4, so those are the first shards of
// the first five machines that have any, passing over a zone once it has two. All
// other servers are numbered machine by machine. Hence a machine added at the end
// changes no number.
func New(machines []Machine) Topology {
	t := Topology{slices.Clone(machines), map[Kind][]Server{}}
	for _, k := range Kinds {
		var first, rest []Server
		for _, m := range machines {
			for place := range m.Count(k) {
				s := Server{Kind: k, Host: m.Host, Zone: m.Zone, Place: place}
				if k == Store && place == 0 && len(first) < group.Catalog.Size() && hasRoom(first, m.Zone) {
					first = append(first, s)
				} else {
					rest = append(rest, s)
				}
			}
		}
		for number, s := range append(first, rest...) {
			s.Number = number
			t.Servers[k] = append(t.Servers[k], s)
		}
	}
	return t
}

// hasRoom reports whether a zone can have one more of a group's five, and still be lost.
func hasRoom(chosen []Server, zone string) bool {
	there := 0
	for _, s := range chosen {
		if s.Zone == zone {
			there++
		}
	}
	return zone == "" || there < group.MaxNodes/2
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
	kind, number, _ := strings.Cut(id, "-")
	servers := t.Servers[Kind(kind)]
	if n, err := strconv.Atoi(number); err == nil && n >= 0 && n < len(servers) {
		return servers[n], true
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
// the first five shards. Adding machines does not change them.
func (t Topology) Seeds() (seeds []Machine) {
	hosts := t.Hosts(Store)
	for _, host := range slices.Compact(hosts[:min(len(hosts), group.Catalog.Size())]) {
		machine, _ := t.Machine(host)
		seeds = append(seeds, machine)
	}
	return seeds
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
		if s.Zone != "" {
			zones = append(zones, s.Zone)
		}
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
	nodes := group.Catalog.Size()
	needs := []struct {
		kind          Kind
		alone, spread int // processes on a lone machine; machines among several
		what, why     string
	}{
		{Store, nodes, nodes, "shards", "a route's five records are kept apart"},
		{Launcher, 1, nodes, "launchers", "a route's five workers are kept apart"},
		{Keeper, 1, 2, "keepers", "they keep the nodes staffed"},
		{Mailbox, 1, 2, "mailboxes", "they carry all messages, unless the setting nats names other servers"},
	}
	var errs []error
	for _, need := range needs {
		hosts := t.Hosts(need.kind)
		machines := len(slices.Compact(slices.Sorted(slices.Values(hosts))))
		switch {
		case outside[need.kind] != "":
			if len(hosts) > 0 {
				errs = append(errs, fmt.Errorf("there are %s, but the setting %s replaces them", need.what, outside[need.kind]))
			}
		case len(t.Machines) == 1 && len(hosts) < need.alone:
			errs = append(errs, fmt.Errorf("%s: there are %d and there must be at least %d (%s)", need.what, len(hosts), need.alone, need.why))
		case len(t.Machines) > 1 && machines < need.spread:
			errs = append(errs, fmt.Errorf("%s: they are on %d machines and must be on at least %d (%s)", need.what, machines, need.spread, need.why))
		case len(t.Machines) > 1 && t.spreadOverZones(need.kind, need.spread) < need.spread:
			errs = append(errs, fmt.Errorf("%s: they must be on %d machines of which no zone has more than %d (%s)", need.what, need.spread, need.spread/2, need.why))
		}
	}
	return errors.Join(errs...)
}

// spreadOverZones counts the machines with servers of a kind, but in no zone more than
// half of those that are needed.
func (t Topology) spreadOverZones(k Kind, needed int) (machines int) {
	inZone := map[string]int{}
	for _, m := range t.Machines {
		if m.Count(k) > 0 && (m.Zone == "" || inZone[m.Zone] < needed/2) {
			inZone[m.Zone]++
			machines++
		}
	}
	return machines
}
