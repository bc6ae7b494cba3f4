package members

import (
	"maps"
	"slices"
)

// Restored is First for a cluster that is made from a backup. hosts has the machine that each shard was on, or "" if it was gone.
//
// Shards are numbered as they come, which no order of a file may match. So each machine gets the shards that it had, if the file names
// them all. Otherwise they are numbered as in First, unless that would put two machines' shards on one, and another way would not.
// The same goes for two zones' shards, if zones has those that they were in.
func Restored(specs []Spec, hosts []string, zones ...string) List {
	var retired []int
	var origins []string
	had := map[string][]int{}
	for n, host := range hosts {
		if host == "" {
			retired = append(retired, n)
		} else if had[host] = append(had[host], n); len(had[host]) == 1 {
			origins = append(origins, host)
		}
	}
	l := First(specs, retired)
	isLacking := func(host string) bool { m, _ := l.Machine(host); return m.Roles.Shards < len(had[host]) }
	if !slices.ContainsFunc(origins, isLacking) {
		l.renumber(had, len(hosts))
	} else if given := l.dealByZone(origins, had, zones); given != nil && !(l.keepsApart(hosts) && l.keepsZonesApart(zones)) {
		l.renumber(given, len(hosts))
	} else if !l.keepsApart(hosts) {
		l.renumber(l.deal(origins, had), len(hosts))
	}
	return l
}

// keepsApart reports whether no machine has shards that were on different hosts.
func (l List) keepsApart(hosts []string) bool {
	for _, m := range l.Machines {
		for _, n := range m.Servers[Store] {
			if n < len(hosts) && hosts[n] != hosts[m.Servers[Store][0]] {
				return false
			}
		}
	}
	return true
}

// keepsZonesApart reports whether no zone has shards that were in different ones.
func (l List) keepsZonesApart(zones []string) bool {
	origins := map[string]string{}
	for n, s := range l.Shards() {
		if n >= len(zones) || s.Gone {
			continue
		}
		if origin, ok := origins[s.Zone]; ok && origin != fold(zones[n]) {
			return false
		}
		origins[s.Zone] = fold(zones[n])
	}
	return true
}

// dealByZone is deal, but gives the origins of each zone to a zone of their own: the most first, and each to the smallest that they fit.
func (l List) dealByZone(origins []string, had map[string][]int, zones []string) map[string][]int {
	if len(zones) == 0 {
		return nil
	}
	from := groupBy(origins, func(host string) string { return fold(zones[had[host][0]]) })
	to := groupBy(l.Machines, func(m Machine) string { return m.Zone })
	given := map[string][]int{}
	for _, origins := range slices.Backward(from) {
		i := slices.IndexFunc(to, func(zone []Machine) bool { return List{Machines: zone}.deal(origins, had) != nil })
		if i < 0 {
			return nil
		}
		maps.Copy(given, List{Machines: to[i]}.deal(origins, had))
		to = slices.Delete(to, i, i+1)
	}
	return given
}

// groupBy returns the items of each zone, the fewest first.
func groupBy[T any](items []T, zoneOf func(T) string) (zones [][]T) {
	for _, item := range items {
		if i := slices.IndexFunc(zones, func(zone []T) bool { return zoneOf(zone[0]) == zoneOf(item) }); i >= 0 {
			zones[i] = append(zones[i], item)
		} else {
			zones = append(zones, []T{item})
		}
	}
	slices.SortStableFunc(zones, func(a, b []T) int { return len(a) - len(b) })
	return zones
}

// deal gives each origin's shards to a machine of its own, the most first. It returns nil if they do not fit.
func (l List) deal(origins []string, had map[string][]int) map[string][]int {
	slices.SortStableFunc(origins, func(a, b string) int { return len(had[b]) - len(had[a]) })
	given := map[string][]int{}
	for _, origin := range origins {
		i := slices.IndexFunc(l.Machines, func(m Machine) bool { return given[m.Host] == nil && m.Roles.Shards >= len(had[origin]) })
		if i < 0 {
			return nil
		}
		given[l.Machines[i].Host] = had[origin]
	}
	return given
}

// renumber gives a first list's machines some shards, by host, and numbers their others from next on. The seeds stay the same.
func (l *List) renumber(given map[string][]int, next int) {
	if len(given) == 0 {
		return
	}
	numbers := map[int]int{}
	for _, m := range l.Machines {
		for place, n := range m.Servers[Store] {
			if own := given[m.Host]; place < len(own) {
				numbers[n] = own[place]
			} else {
				numbers[n] = next
				next++
			}
			m.Servers[Store][place] = numbers[n]
		}
	}
	for place := range l.Catalog {
		r := &l.Catalog[place]
		if r.Shard, r.Born = numbers[r.Shard], 0; r.Shard != place {
			r.Born = 1
		}
	}
}
