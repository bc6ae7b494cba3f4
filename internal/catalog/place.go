package catalog

import (
	"cmp"
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A head is what the catalog remembers in order to place the next group.
type head struct {
	last   group.Number
	crew   group.Crew // last's
	shards []int      // that crew's, by node
	load   []int      // nodes on each shard
}

// place chooses the shards of a new group. hosts numbers each shard's machine,
// and holds at least replicas shards.
//
// A crew's groups share their shards, so that a shared worker writes to one.
func (h *head) place(crew group.Crew, replicas int, hosts []int) []int {
	if grown := len(hosts) - len(h.load); grown > 0 {
		h.load = append(h.load, make([]int, grown)...)
	}
	if crew != h.crew || slices.ContainsFunc(h.shards, func(s int) bool { return s >= len(hosts) }) {
		h.crew, h.shards = crew, nil
	}
	for len(h.shards) < replicas {
		h.shards = append(h.shards, h.pick(hosts))
	}
	for _, s := range h.shards[:replicas] {
		h.load[s]++
	}
	return h.shards[:replicas]
}

// reinstate counts a group that was placed before.
func (h *head) reinstate(g group.Group) {
	h.last = g.Number
	for _, s := range g.Shards {
		if grown := s + 1 - len(h.load); grown > 0 {
			h.load = append(h.load, make([]int, grown)...)
		}
		h.load[s]++
	}
}

// pick returns one more shard for the crew: on the machine that it uses least,
// then with the fewest nodes. Ties fall differently for each crew, so that the
// peers of a lost shard's nodes, who will refill it, are all over the cluster.
func (h *head) pick(hosts []int) int {
	best, bestShared := -1, 0
	for s, host := range hosts {
		if slices.Contains(h.shards, s) {
			continue
		}
		shared := 0
		for _, taken := range h.shards {
			if hosts[taken] == host {
				shared++
			}
		}
		if best < 0 || cmp.Or(
			cmp.Compare(shared, bestShared),
			cmp.Compare(h.load[s], h.load[best]),
			cmp.Compare(lot(h.crew, s), lot(h.crew, best)),
		) < 0 {
			best, bestShared = s, shared
		}
	}
	return best
}

func lot(crew group.Crew, shard int) uint64 { return scramble(uint64(crew)<<32 | uint64(shard)) }

// scramble is the finalizer of SplitMix64. No two numbers give the same result.
func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// deal orders names so that, numbered from first on, they go round the crews
// like cards. Names that were listed together are often busy together.
func deal(names []string, first group.Number, nodesPerWorker int) []string {
	seats := make([]int, len(names))
	for i := range seats {
		seats[i] = i
	}
	// round says how many of the names come before seat i in its crew.
	round := func(i int) int { return min(i, (int(first)-1+i)%nodesPerWorker) }
	slices.SortStableFunc(seats, func(a, b int) int { return round(a) - round(b) })
	dealt := make([]string, len(names))
	for i, name := range names {
		dealt[seats[i]] = name
	}
	return dealt
}
