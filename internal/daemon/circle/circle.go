// Package circle says which other machines one machine calls all the time.
//
// In a small cluster that is all of them. In a large one it is a few chiefs, which every machine calls,
// and a few more that each machine with shards has for itself. So no machine's calls grow with the cluster.
package circle

import (
	"fmt"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrybook/mayfly/internal/daemon/topology"
)

const (
	// SmallCluster is the most machines of which each still calls every other.
	SmallCluster = 12
	// maxChiefs leaves room for the five seeds, and for four machines in front.
	maxChiefs = 9
	// seatDepth is how many machines can fill one seat.
	seatDepth = 3
	// MaxMembers is the most that a large cluster's circle has.
	MaxMembers = maxChiefs + 3*seatDepth
)

// IsSmall reports whether each machine can afford to call every other all the time.
func IsSmall(t topology.Topology) bool { return len(t.Machines) <= SmallCluster }

// A Circle is the other machines, as one machine ranks them. It must not be changed.
type Circle struct {
	// Witnesses are as in [topology.Topology.Witnesses].
	Witnesses []topology.Machine
	// Chiefs are the witnesses that every machine calls: the seeds, and up to four with a keeper
	// or a gateway. In a small cluster every witness is one.
	Chiefs []topology.Machine
	// Takers are a large cluster's chiefs, this machine included, in the order in which every shard asks them for a census.
	Takers []topology.Machine
	// Seats say whom the machine's shards ask before each answer: one of each seat's hosts, the first
	// if it is prompt. A small cluster has none, and all are asked.
	Seats [][]string
	// Members are told each count of the machine's shards. They are the chiefs, and all that can fill a seat.
	Members []topology.Machine
	// Rest are all the others, and Digest changes when they do.
	Rest   []topology.Machine
	Digest string

	sections sync.Map // by their number
}

// Sections deals out all the other machines by name, so two machines need not have the same list to agree on them.
func (c *Circle) Sections(n int) [][]topology.Machine {
	if known, has := c.sections.Load(n); has {
		return known.([][]topology.Machine)
	}
	sections := make([][]topology.Machine, n)
	for _, m := range slices.Concat(c.Members, c.Rest) {
		i := xxhash.Sum64String(m.Host) % uint64(n)
		sections[i] = append(sections[i], m)
	}
	c.sections.Store(n, sections)
	return sections
}

// Of returns a machine's circle.
func Of(t topology.Topology, self string) *Circle {
	others := func(all []topology.Machine) []topology.Machine {
		return those(all, func(m topology.Machine) bool { return m.Host != self })
	}
	c := &Circle{Witnesses: others(t.Witnesses())}
	//guard:small-clusters-circle-is-every-machine false
	if IsSmall(t) {
		c.Chiefs, c.Members = c.Witnesses, others(t.Machines)
		return c
	}
	c.Takers = chiefs(t)
	c.Chiefs, c.Seats = others(c.Takers), seats(t, self)
	slices.Reverse(c.Takers) // the seeds have enough to do
	digest, seated := xxhash.New(), slices.Concat(c.Seats...)
	for _, m := range others(t.Machines) {
		if slices.Contains(c.Chiefs, m) || slices.Contains(seated, m.Host) {
			c.Members = append(c.Members, m)
		} else {
			c.Rest = append(c.Rest, m)
			digest.WriteString(m.Host + " " + m.Control + " ")
		}
	}
	c.Digest = fmt.Sprintf("%x", digest.Sum64())
	return c
}

func those(all []topology.Machine, suits func(topology.Machine) bool) []topology.Machine {
	return slices.DeleteFunc(slices.Clone(all), func(m topology.Machine) bool { return !suits(m) })
}

func hasShards(m topology.Machine) bool { return m.Shards > 0 }
func isFront(m topology.Machine) bool   { return m.Shards == 0 && m.Keepers+m.Gateways > 0 }
func isPlain(m topology.Machine) bool   { return !hasShards(m) && !isFront(m) }

// chiefs prefers machines without shards, which are the least likely to go back in time with one.
// Of each kind it takes the first in the zone that has fewest, since a zone's machines fail, and are wrong, together.
func chiefs(t topology.Topology) (chosen []topology.Machine) {
	fronts := those(t.Machines, isFront)
	keepers := those(fronts, func(m topology.Machine) bool { return m.Keepers > 0 })
	chosen = slices.Clone(t.Seeds())
	inZone := func(m topology.Machine) int {
		return len(those(chosen, func(c topology.Machine) bool { return c.Zone == m.Zone }))
	}
	for _, kind := range [][]topology.Machine{keepers, fronts, t.Witnesses()} {
		for len(chosen) < maxChiefs {
			if kind = those(kind, func(m topology.Machine) bool { return !slices.Contains(chosen, m) }); len(kind) == 0 {
				break
			}
			chosen = append(chosen, slices.MinFunc(kind, func(a, b topology.Machine) int { return inZone(a) - inZone(b) }))
		}
	}
	return chosen
}

// seats are of kinds that an operator is unlikely to snapshot together: a keeper or gateway, any other machine
// without shards, and one with shards. Each is dealt out in turn among the machines with shards, from other
// zones if it can be. So one that stalls holds up few shards, and as a rule not most of any route's.
func seats(t topology.Topology, self string) (seats [][]string) {
	askers := those(t.Machines, hasShards)
	rank := slices.IndexFunc(askers, func(m topology.Machine) bool { return m.Host == self })
	if rank < 0 {
		return nil
	}
	taken := map[string]bool{self: true}
	deal := func(suits func(topology.Machine) bool) (seat []string) {
		for _, nearby := range []bool{false, true} {
			free := those(t.Machines, func(m topology.Machine) bool {
				return suits(m) && !taken[m.Host] && (m.Zone == askers[rank].Zone) == nearby
			})
			// Neighbours in the file are apt to share a rack, so they are kept apart.
			n := len(free)
			for i := 0; i < n && len(seat) < seatDepth; i++ {
				host := free[(rank*max(n/len(askers), 1)+n/2+i*max(n/seatDepth, 1))%n].Host
				seat, taken[host] = append(seat, host), true
			}
		}
		return seat
	}
	//guard:seats-are-of-three-kinds [][]string{deal(hasShards), deal(hasShards), deal(hasShards)}
	seats = [][]string{deal(isFront), deal(isPlain), deal(hasShards)}
	for i := range seats {
		if seats[i] == nil { // there is none of that kind
			seats[i] = deal(func(topology.Machine) bool { return true })
		}
	}
	return seats
}

// A Cache keeps one machine's circle until the topology is replaced. To draw it takes a pass over every machine.
type Cache struct {
	mu     sync.Mutex
	from   *topology.Machine
	circle *Circle
}

// Of is the function of that name.
func (c *Cache) Of(t topology.Topology, self string) *Circle {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.from != &t.Machines[0] {
		c.from, c.circle = &t.Machines[0], Of(t, self)
	}
	return c.circle
}
