package members

import "slices"

// This file is the rule of how far apart a group's records must be: no zone, machine or database has a majority of them, and
// no machine or database has two, as far as the cluster allows. The catalog's state machine places new groups by
// it, so what Next and Place return is a stored format.

// A Site says where a shard is. Places go by numbers that only tell them apart.
type Site struct{ Zone, Host, Database int }

// Sites has the site of each shard, by number.
type Sites []Site

// SitesOf returns those of some shards, which are dealt in turn over so many databases.
func SitesOf(shards []Shard, databases int) Sites {
	sites, zones, hosts := make(Sites, len(shards)), map[string]int{}, map[string]int{}
	for n, s := range shards {
		first := func(seen map[string]int, name string) int {
			if _, ok := seen[name]; !ok {
				seen[name] = n
			}
			return seen[name]
		}
		sites[n] = Site{first(zones, fold(s.Zone)), first(hosts, fold(s.Host)), n % max(databases, 1)}
	}
	return sites
}

// A Company is how many of a group's records there are in the places of one of them.
type Company struct{ InZone, OnHost, InDatabase int }

// Company returns that of a record on a shard, given the shards of the others.
func (s Sites) Company(shard int, others []int) Company {
	c, at := Company{1, 1, 1}, s[shard]
	for _, n := range others {
		if s[n].Zone == at.Zone {
			c.InZone++
		}
		if s[n].Host == at.Host {
			c.OnHost++
		}
		if s[n].Database == at.Database {
			c.InDatabase++
		}
	}
	return c
}

// A Crowding says how far a placement is from the rule, the gravest first: the records beyond a minority
// in a zone, on a machine and in a database, and then the pairs that share a machine, and a database.
type Crowding [5]int

// Worse reports whether c is further from the rule than other.
func (c Crowding) Worse(other Crowding) bool { return slices.Compare(c[:], other[:]) > 0 }

// crowding returns what one more record adds to a group of some size.
func (c Company) crowding(size int) Crowding {
	minority := size / 2
	return Crowding{max(c.InZone-minority, 0), max(c.OnHost-minority, 0), max(c.InDatabase-minority, 0), c.OnHost - 1, c.InDatabase - 1}
}

// Crowding returns that of a group on some shards.
func (s Sites) Crowding(shards []int) Crowding { return s.crowding(shards, len(shards)) }

func (s Sites) crowding(shards []int, size int) (sum Crowding) {
	for i, n := range shards {
		for kind, more := range s.Company(n, shards[:i]).crowding(size) {
			sum[kind] += more
		}
	}
	return sum
}

// An Offer says what speaks against a shard, besides where it is.
type Offer struct {
	Closed, Down bool
	Load, Lot    int // these break ties
}

func (o Offer) downs() int {
	if o.Down {
		return 1
	}
	return 0
}

// Next returns one more shard for a group of some size, or -1 if there is none. A group would
// rather wait for a shard that is down than depend on one place for a majority.
func (s Sites) Next(taken []int, size int, offer func(shard int) Offer) int {
	best, lowest := -1, [9]int{}
	for n := range s {
		o := offer(n)
		if o.Closed || slices.Contains(taken, n) {
			continue
		}
		company := s.Company(n, taken)
		c := company.crowding(size)
		cost := [...]int{c[0], c[1], c[2], o.downs(), company.InZone, c[3], c[4], o.Load, o.Lot}
		if best < 0 || slices.Compare(cost[:], lowest[:]) < 0 {
			best, lowest = n, cost
		}
	}
	return best
}

// Place returns the shards of a new group, or nil if too few are open.
func (s Sites) Place(size int, offer func(shard int) Offer) []int {
	shards := s.oneByOne(size, offer)
	// Databases cut across machines and zones, so an early choice can leave no good one for the last.
	if shards != nil && slices.ContainsFunc(s, func(at Site) bool { return at.Database != 0 }) {
		return s.search(shards, offer)
	}
	return shards
}

func (s Sites) oneByOne(size int, offer func(shard int) Offer) (shards []int) {
	for range size {
		n := s.Next(shards, size, offer)
		if n < 0 {
			return nil
		}
		shards = append(shards, n)
	}
	return shards
}

// leastCrowding returns a bound on that of any placement: the least for each kind of place, if the others did not matter.
func (s Sites) leastCrowding(size int, offer func(shard int) Offer) Crowding {
	least := func(only func(Site) Site) Crowding {
		simpler := make(Sites, len(s))
		for n, at := range s {
			simpler[n] = only(at)
		}
		return s.Crowding(simpler.oneByOne(size, func(n int) Offer { return Offer{Closed: offer(n).Closed} }))
	}
	zones := least(func(at Site) Site { return Site{Zone: at.Zone} })
	hosts := least(func(at Site) Site { return Site{Host: at.Host} })
	databases := least(func(at Site) Site { return Site{Database: at.Database} })
	return Crowding{zones[0], hosts[1], databases[2], hosts[3], databases[4]}
}

// searchSteps bounds a search. It is enough to try every five of nineteen shards.
const searchSteps = 20_000

// search returns the best placement that it finds by branch and bound. It tries the shards of one that is known first.
func (s Sites) search(best []int, offer func(shard int) Offer) []int {
	size, least, steps := len(best), s.leastCrowding(len(best), offer), searchSteps
	bound := func(shards []int) [6]int { // on the cost of any placement that has them
		c, downs := s.crowding(shards, size), 0
		for _, n := range shards {
			downs += offer(n).downs()
		}
		for kind := range c {
			c[kind] = max(c[kind], least[kind])
		}
		return [...]int{c[0], c[1], c[2], downs, c[3], c[4]}
	}
	lowest := bound(best)
	if lowest == bound(nil) {
		return best
	}
	candidates := slices.Clone(best)
	for n := range s {
		if !offer(n).Closed && !slices.Contains(best, n) {
			candidates = append(candidates, n)
		}
	}
	slices.SortStableFunc(candidates[size:], func(a, b int) int { return offer(a).Load - offer(b).Load })
	var extend func(taken, rest []int)
	extend = func(taken, rest []int) {
		steps--
		switch cost := bound(taken); {
		case slices.Compare(cost[:], lowest[:]) >= 0:
		case len(taken) == size:
			best, lowest = slices.Clone(taken), cost
		default:
			for i := 0; i < len(rest) && steps > 0; i++ {
				extend(append(taken, rest[i]), rest[i+1:])
			}
		}
	}
	extend(make([]int, 0, size), candidates)
	return best
}
