package h2

import (
	"errors"

	"golang.org/x/net/http2"
)

// ErrGone means that the client has left, or has not read an answer in time.
var ErrGone = errors.New("h2: the client has gone")

// Begin starts an answer whose body follows in pieces. Like Respond, it never waits.
func (s *Stream) Begin(status int, header []Field) {
	c := s.server
	c.mu.Lock()
	defer c.unlock()
	if s.more = true; !s.open || c.err != nil {
		return
	}
	c.readClock()
	c.status(status)
	c.fields(header...)
	c.sendHeaders(s, false)
}

// Write sends a piece. It waits while the client has no room for it, for the Timeout at most. So a slow
// client holds one piece for each of its streams, and holds up nobody else.
func (s *Stream) Write(piece []byte) (int, error) {
	c := s.server
	c.mu.Lock()
	defer c.unlock()
	if !s.open || c.err != nil {
		return 0, ErrGone
	}
	c.account(s, piece)
	if rest := c.sendBody(s, piece); len(rest) > 0 {
		drained := make(chan struct{})
		s.drained = drained
		c.postpone(s, rest)
		c.unlock()
		<-drained
		c.mu.Lock()
	}
	if !s.open {
		return 0, ErrGone
	}
	return len(piece), nil
}

// TryWrite is Write, if the client has room for all of the piece now. Otherwise it does nothing.
// Any goroutine may call it between Begin and End, while no Write is under way.
func (s *Stream) TryWrite(piece []byte) bool {
	c := s.server
	c.mu.Lock()
	defer c.unlock()
	if !s.open || c.err != nil || len(c.out) >= maxFramed || len(piece) > min(maxFrame, c.window, s.window) {
		return false
	}
	c.account(s, piece)
	c.sendBody(s, piece)
	return true
}

// End ends what Begin started, after the last Write. Unless the body is whole, the client is told that it is cut short.
func (s *Stream) End(whole bool) {
	c := s.server
	c.mu.Lock()
	defer c.unlock()
	c.serving--
	switch s.served = false; {
	case !s.open || c.err != nil:
	case whole:
		c.framer.WriteData(s.id, true, nil)
		c.sent(s)
	default:
		c.reset(s.id, http2.ErrCodeInternal)
	}
}

// takePiece hands a client a piece of an answer.
func (c *conn) takePiece(s *Stream, length int, data []byte, ends bool) {
	s.since, s.length = c.ticks, -1
	if s.received += length; s.received >= window/2 {
		c.framer.WriteWindowUpdate(s.id, uint32(s.received))
		s.received = 0
	}
	c.unlock()
	more := s.piece(data)
	c.mu.Lock()
	switch {
	case ends:
		c.takeEnd(s)
	case !more:
		c.reset(s.id, http2.ErrCodeCancel)
	}
}
