package catalog

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/members"
)

// A head is what the catalog remembers in order to enter the next group.
type head struct {
	revision Revision
	last     group.Number
	crew     group.Crew // the highest
	shards   []int      // that crew's, by node; only for opCreate and opCreateNew
	load     []int      // nodes on each shard
}

// A site says where a shard is. Zones and hosts go by numbers that only tell them apart.
type site struct {
	zone, host int
	down       bool
	closed     bool // by the list of machines, and not by the command
}

// count adds to the load of some shards.
func (h *head) count(shards []int, nodes int) {
	h.grow(slices.Max(shards) + 1)
	for _, s := range shards {
		h.load[s] = max(h.load[s]+nodes, 0)
	}
}

func (h *head) grow(shards int) {
	h.load = append(h.load, make([]int, max(shards-len(h.load), 0))...)
}

// survey takes in the cluster as a creation has found it. If the last crew has lost
// one of its shards, its next groups are placed afresh.
func (h *head) survey(sites []site) {
	h.grow(len(sites))
	if slices.ContainsFunc(h.shards, func(s int) bool { return s >= len(sites) || sites[s].down }) {
		h.shards = nil
	}
}

// place chooses the shards of a new group, among at least replicas sites that have been
// surveyed. A crew's groups share their shards, so that a shared worker writes to one.
func (h *head) place(crew group.Crew, replicas int, sites []site, places members.Sites) []int {
	if crew != h.crew {
		h.crew, h.shards = crew, nil
	}
	for len(h.shards) < replicas {
		h.shards = append(h.shards, places.Next(h.shards, replicas, h.offers(crew, sites)))
	}
	return h.shards[:replicas]
}

// offers returns what speaks against each shard as one of a crew's.
func (h *head) offers(crew group.Crew, sites []site) func(int) members.Offer {
	return func(shard int) members.Offer {
		return members.Offer{Closed: sites[shard].closed, Down: sites[shard].down, Load: h.load[shard], Lot: lot(crew, shard)}
	}
}

// places returns where the creation's shards are.
func (c creation) places() (places members.Sites) {
	for n, s := range c.sites {
		places = append(places, members.Site{Zone: s.zone, Host: s.host, Database: n % max(c.databases, 1)})
	}
	return places
}

// lot breaks ties, differently for each crew, so that the peers of a lost shard's nodes,
// who will refill it, are all over the cluster.
func lot(crew group.Crew, shard int) int { return int(scramble(uint64(crew)<<32|uint64(shard)) >> 33) }

// scramble is the finalizer of SplitMix64. No two numbers give the same result.
func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
