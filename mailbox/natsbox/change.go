package natsbox

import (
	"maps"
	"slices"
	"time"
)

// overlap is how long a lane keeps its hand in an earlier list, for the sake of those who have yet to hear of the change.
const overlap = 20 * time.Second

// A list is one that a post has been given.
type list struct {
	given   []Server
	servers []*server
	dealer  *dealer
}

func (p *Post) newList(given []Server) *list {
	l := &list{given: given, dealer: newDealer(given)}
	for _, s := range given {
		if i := slices.IndexFunc(p.servers, func(known *server) bool { return known.url == s.URL }); i >= 0 {
			l.servers = append(l.servers, p.servers[i])
		} else {
			l.servers = append(l.servers, newServer(s))
		}
	}
	return l
}

// SetServers has the post use other servers. Its listeners stay, and so do its connections to those that it still needs.
func (p *Post) SetServers(servers []Server) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(servers) == 0 || slices.Equal(servers, p.lists[0].given) {
		return
	}
	p.setLists(slices.Insert(p.lists, 0, p.newList(servers)))
	time.AfterFunc(overlap, p.dropOldestList)
}

func (p *Post) dropOldestList() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.setLists(p.lists[:max(len(p.lists)-1, 1)])
}

func (p *Post) setLists(lists []*list) {
	if p.life.Err() != nil {
		return
	}
	before := p.servers
	p.lists, p.servers = lists, nil
	p.locateServers()
	for _, l := range lists {
		p.servers = appendNew(p.servers, l.servers...)
	}
	for _, s := range p.servers {
		if p.hub && !slices.Contains(before, s) {
			p.hold(s, 0)
			for _, who := range p.everywhere {
				s.line.subscribe(who)
			}
		}
	}
	for _, ln := range p.lanes {
		p.redeal(ln)
	}
	for _, s := range before {
		for _, l := range []*line{s.line, s.pingLine} {
			if l != nil && !slices.Contains(p.servers, s) {
				l.end()
			}
		}
	}
}

func appendNew(to []*server, more ...*server) []*server {
	for _, s := range more {
		if !slices.Contains(to, s) {
			to = append(to, s)
		}
	}
	return to
}

// deal gives a lane its order: its hand in each list, and then the spares of the newest.
func (p *Post) deal(ln *lane) {
	var hands, spares []*server
	for age, l := range p.lists {
		for place, i := range l.dealer.order(ln.id) {
			if place < handSize {
				hands = appendNew(hands, l.servers[i])
			} else if age == 0 {
				spares = append(spares, l.servers[i])
			}
		}
	}
	ln.hands, ln.order = len(hands), appendNew(hands, spares...)
}

// redeal is deal for a lane that has ways.
func (p *Post) redeal(ln *lane) {
	before := ln.ways
	p.deal(ln)
	maps.DeleteFunc(ln.redirected, func(s *server, _ time.Duration) bool { return !slices.Contains(ln.order, s) })
	ln.ways = nil
	for _, s := range ln.order[:ln.reach()] {
		if i := slices.IndexFunc(before, func(w way) bool { return w.server == s }); i >= 0 {
			ln.ways = append(ln.ways, before[i])
			before = slices.Delete(before, i, i+1)
		} else {
			p.addWay(ln)
		}
	}
	p.dropWays(ln, before)
	if len(ln.listeners) > 0 {
		p.heedRedirects(ln)
	}
	ln.search(p.now())
}
