package natsbox

// A place is where a process or a server is. Either part may be unknown.
type place struct{ host, zone string }

// nearness is 2 on one machine, 1 in one zone, and otherwise 0.
func (p place) nearness(to place) int {
	switch {
	case p.host != "" && p.host == to.host:
		return 2
	case p.zone != "" && p.zone == to.zone:
		return 1
	}
	return 0
}

// SetPlace says on which machine, and in which zone, the post is. It then sends by the nearest of a lane's three servers
// that is well. Those are in different zones, and listeners are on all of them. So a letter crosses between zones once at most.
func (p *Post) SetPlace(host, zone string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.place = place{host, zone}
	p.locateServers()
}

func (p *Post) locateServers() {
	newest := p.lists[0]
	for i, s := range newest.given {
		newest.servers[i].nearness = p.place.nearness(place{s.Host, s.Zone})
	}
}
