package h2

import (
	"slices"
)

// A Shelved request is one whose answer can wait, and needs nothing of it. Only its number is kept.
// It still takes one of the connection's streams.
type Shelved struct {
	server *serverConn
	id     uint32
}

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
		c.shelf = slices.Insert(c.shelf, i, id)
		c.remove(s)
		c.recycle(s)
	default:
		s.Header, s.Body = nil, nil
	}
	return Shelved{c, id}
}

// Respond is [Stream.Respond].
func (r Shelved) Respond(status int, header []Field, body []byte) {
	c := r.server
	c.mu.Lock()
	defer c.unlock()
	c.serving--
	c.recall(r.id)
	if s := c.streams[r.id]; s != nil {
		c.respond(s, status, header, body)
	}
}

func (c *serverConn) onShelf(id uint32) (place int, found bool) {
	switch n := len(c.shelf); {
	case n == 0 || id > c.shelf[n-1]:
		return n, false
	case id == c.shelf[0]:
		return 0, true
	}
	return slices.BinarySearch(c.shelf, id)
}

func (c *serverConn) recall(id uint32) {
	i, found := c.onShelf(id)
	if !found {
		return
	}
	copy(c.shelf[1:], c.shelf[:i]) // it is usually the first
	if c.shelf = c.shelf[1:]; len(c.shelf) == 0 {
		c.shelf = nil
	}
	s := c.add(id)
	s.server, s.Wanted, s.headed, s.ended, s.served = c, true, true, true, true
}
