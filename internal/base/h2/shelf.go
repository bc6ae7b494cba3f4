package h2

// A Shelved request is one whose answer can wait, and needs nothing of it. Only its number is kept.
// It still takes one of the connection's streams.
type Shelved struct {
	server *serverConn
	id     uint32
}

// Shelve lets go of a request that is wanted, and is no HEAD. The caller must keep no part of s but strings.
func (s *Stream) Shelve() Shelved {
	c, id := s.server, s.id
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.has(s) && !s.cut && s.window == c.streamWindow {
		c.shelf[id] = struct{}{}
		c.remove(s)
		c.recycle(s)
	} else {
		s.Header, s.Body = nil, nil
	}
	return Shelved{c, id}
}

// Stream returns the request without its headers and body, for Respond.
func (r Shelved) Stream() *Stream {
	c := r.server
	c.mu.Lock()
	defer c.mu.Unlock()
	c.recall(r.id)
	if s := c.streams[r.id]; s != nil {
		return s
	}
	return &Stream{server: c, id: r.id} // the client has taken it back
}

func (c *serverConn) recall(id uint32) {
	if _, shelved := c.shelf[id]; !shelved {
		return
	}
	delete(c.shelf, id)
	s := c.add(id)
	s.server, s.Wanted, s.headed, s.ended, s.served = c, true, true, true, true
}
