package h2

import (
	"cmp"
	"math/bits"
	"net/http"
	"slices"

	"golang.org/x/net/http2"
)

// A Shelved request is one whose answer can wait, and needs nothing of it. Only its number is kept.
// It still takes one of the connection's streams. Others may have joined it.
type Shelved struct {
	server *serverConn
	id     uint32
	joined uint64 // a bit for each of the next streams
}

// Join adds a single request that is to get the same answer, if it came soon after on the same connection.
func (r *Shelved) Join(next Shelved) bool {
	after := (next.id-r.id)/2 - 1
	if r.server != next.server || r.server == nil || next.id <= r.id || after >= 64 {
		return false
	}
	r.joined |= 1 << after
	return true
}

// Len returns how many requests r stands for.
func (r Shelved) Len() int { return 1 + bits.OnesCount64(r.joined) }

// A place on the shelf is all that a connection knows of such a request.
type place struct {
	id   uint32
	owed int32 // how much more of its body is dropped for nothing, or else ended
}

const ended = -1

// Shelve lets go of a request that is wanted. The caller must keep no part of s but strings.
func (s *Stream) Shelve() Shelved {
	c, id := s.server, s.id
	c.mu.Lock()
	defer c.mu.Unlock()
	c.credit.earned = true // as an answer would, or the connection would be read in crumbs
	switch {
	case s.headOnly: // which its answer must know
	case s.open && !s.cut && s.window == c.streamWindow:
		i, _ := c.onShelf(id)
		c.shelf = slices.Insert(c.shelf, i, place{id, ended})
		c.remove(s)
		c.recycle(s)
	default:
		s.Header, s.Body = nil, nil
	}
	return Shelved{server: c, id: id}
}

// sheds reports whether the request whose headers have just come has gone straight to the shelf. It may unlock.
func (c *serverConn) sheds(id uint32) bool {
	b := &c.block
	if c.server.Sheds == nil || b.malformed || b.size > b.limit || !c.server.Sheds(b.fields) {
		return false
	}
	if !wellBegun(b.fields[:b.pseudo]) || Get(b.fields, ":method") == http.MethodHead {
		return false
	}
	p := place{id, int32(c.limits.Body)}
	if b.endsStream {
		p.owed = ended
	}
	c.shelf, c.last, c.cost, c.credit.earned = append(c.shelf, p), id, 0, true
	c.serving++
	c.unlock()
	defer c.mu.Lock()
	c.server.Shed(Shelved{server: c, id: id})
	return true
}

func (c *serverConn) drops(id uint32, bytes int, ends bool) bool {
	i, found := c.onShelf(id)
	if !found || bytes > int(c.shelf[i].owed) {
		return false
	}
	if c.shelf[i].owed -= int32(bytes); ends {
		c.shelf[i].owed = ended
	}
	if bytes > 0 || ends {
		c.cost = 0
	}
	return true
}

// Respond is [Stream.Respond] for each request. Before each answer but the first it calls renew, which may change
// the header's values, with the connection locked.
func (r Shelved) Respond(status int, header []Field, body []byte, renew func()) {
	c := r.server
	c.mu.Lock()
	defer c.unlock()
	c.readClock()
	c.respondShelved(r.id, status, header, body)
	for rest := r.joined; rest != 0; rest &= rest - 1 {
		renew()
		c.respondShelved(r.id+2+2*uint32(bits.TrailingZeros64(rest)), status, header, body)
	}
}

func (c *serverConn) respondShelved(id uint32, status int, header []Field, body []byte) {
	c.serving--
	i, found := c.onShelf(id)
	if found && c.shelf[i].owed == ended && c.err == nil && len(body) <= min(c.window, c.streamWindow, maxFrame) && len(c.out) < maxFramed {
		c.unshelve(i) // the answer goes whole, so no stream need be opened for it
		s := Stream{id: id, Wanted: true}
		c.announce(status, len(body))
		c.account(&s, body)
		c.fields(header...)
		if c.sendHeaders(&s, len(body) == 0); len(body) > 0 {
			c.frame(http2.FrameData, id, true, false, body)
			c.window -= len(body)
		}
	} else if s := c.stream(id); s != nil {
		c.respond(s, status, header, body)
	}
}

func (c *serverConn) onShelf(id uint32) (i int, found bool) {
	switch last := len(c.shelf) - 1; {
	case last < 0 || id > c.shelf[last].id:
		return last + 1, false
	case id == c.shelf[last].id:
		return last, true
	case id == c.shelf[0].id:
		return 0, true
	}
	return slices.BinarySearchFunc(c.shelf, id, func(p place, id uint32) int { return cmp.Compare(p.id, id) })
}

func (c *serverConn) unshelve(i int) {
	copy(c.shelf[1:], c.shelf[:i]) // it is usually the first
	if c.shelf = c.shelf[1:]; len(c.shelf) == 0 {
		c.shelf = nil
	}
}

func (c *serverConn) recall(id uint32) {
	if i, found := c.onShelf(id); found {
		s := c.add(id)
		s.server, s.Wanted, s.headed, s.ended, s.cut, s.served = c, true, true, true, c.shelf[i].owed != ended, true
		c.unshelve(i)
	}
}
