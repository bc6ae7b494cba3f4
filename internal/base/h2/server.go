package h2

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
)

// A Server answers the requests of a connection.
type Server struct {
	Limits
	Streams int           // that may be open at once
	Idle    time.Duration // without a request, after which it hangs up

	// Handle is given each request once all of it is here. It must not wait, as
	// the connection is not read meanwhile. It must see that Respond is called, or Begin and End.
	Handle func(*Stream)

	// Hold, if set, is told how many bytes wait on the client to send or to read,
	// whenever that changes much. It may close the socket.
	Hold func(bytes int)

	// Wants, if set, is shown each request's headers, with the connection locked.
	// It reports whether the request is of the kind that the server is there for.
	// The others are served too, but at the client's cost; see credit.go.
	Wants func(*Stream) bool
	// Sheds, if set, is lent each request's headers before Wants, with the connection locked. It reports whether the request
	// is a wanted one that can be answered from those alone. Shed is then given it in place of Handle, and its body is dropped.
	Sheds func(header []Field) bool
	Shed  func(Shelved)
	// Throttle, if set, is called while a connection is in debt, and waits.
	// An error ends the connection.
	Throttle func() error
}

type serverConn struct {
	conn
	server Server
	credit credit
	shelf  []place // in order: the streams that are open, and not in streams

	// Requests count until they are answered, even if the client has taken them
	// back. Otherwise it could start any number by resetting each at once.
	serving   int
	activeAt  int
	leaving   bool
	lastTaken uint32

	second int64
	date   string
}

var errIdle = errors.New("h2: the connection has no more use")

// Serve returns when the connection has ended, and closes it. Once ctx is done
// it takes no new requests.
func (srv Server) Serve(ctx context.Context, socket net.Conn) {
	preface := make([]byte, len(http2.ClientPreface))
	socket.SetReadDeadline(time.Now().Add(srv.Timeout))
	if _, err := io.ReadFull(socket, preface); err != nil || string(preface) != http2.ClientPreface {
		socket.Close()
		return
	}
	socket.SetReadDeadline(time.Time{})

	// A client that has earned it may take back every request that it has open.
	c := &serverConn{server: srv, credit: credit{balance: allowance, most: allowance + srv.Streams*(resetCost+frameCost)}}
	c.reader.stunted = true
	c.init(socket, srv.Limits, c)
	c.hold = srv.Hold
	c.start(http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(srv.Streams)})
	defer context.AfterFunc(ctx, func() {
		c.mu.Lock()
		defer c.unlock()
		c.leave()
	})()
	c.read()
}

// leave tells the client which of its requests will still be answered.
func (c *serverConn) leave() {
	if !c.leaving {
		c.leaving = true
		c.framer.WriteGoAway(c.lastTaken, http2.ErrCodeNo, nil)
	}
}

func (c *serverConn) open(id uint32) (*Stream, error) {
	if !c.unused(id) && c.block.endsStream && c.block.pseudo == 0 {
		return nil, nil // trailers, which crossed this end's reset of their stream
	}
	if id <= c.last || id%2 == 0 {
		return nil, errProtocol
	}
	if c.serving >= 2*c.server.Streams {
		c.leave() // a client that is only refused tries this connection again
	}
	if c.leaving || len(c.streams)+len(c.shelf) >= c.server.Streams {
		c.last = id
		c.reset(id, http2.ErrCodeRefusedStream)
		return nil, nil
	}
	if c.lastTaken, c.activeAt = id, c.ticks; c.sheds(id) {
		return nil, nil
	}
	s := c.add(id)
	s.server = c
	return s, nil
}

// wellBegun reports whether a request has the pseudo-headers that it must, once each, and no others.
func wellBegun(pseudo []Field) bool {
	const required = 0b111
	seen := 0
	for i := range pseudo {
		bit := 0
		switch pseudo[i].Name {
		case ":method":
			bit = 1
		case ":scheme":
			bit = 2
		case ":path":
			bit = 4
		case ":authority":
			bit = 8
		}
		if bit == 0 || seen&bit != 0 || pseudo[i].Value == "" && required&bit != 0 {
			return false
		}
		seen |= bit
	}
	return seen&required == required
}

func (c *serverConn) head(s *Stream) bool {
	if s.headOnly = s.Get(":method") == http.MethodHead; s.Err != nil {
		return true // the handler refuses it
	}
	if !wellBegun(s.Header[:c.block.pseudo]) {
		return false
	}
	s.Wanted = c.server.Wants == nil || c.server.Wants(s)
	if !c.block.endsStream && strings.EqualFold(s.Get("expect"), "100-continue") {
		c.field(":status", "100")
		c.sendHeaders(s, false)
	}
	return true
}

func (c *serverConn) whole(s *Stream) {
	s.served = true
	c.serving++
	c.unlock()
	defer c.mu.Lock()
	c.server.Handle(s)
}

// Respond answers a request, from any goroutine, and never waits. It keeps
// neither header nor body, and the caller must keep no part of s but strings.
func (s *Stream) Respond(status int, header []Field, body []byte) {
	c := s.server
	c.mu.Lock()
	defer c.unlock()
	c.serving--
	c.readClock()
	c.respond(s, status, header, body)
}

func (c *serverConn) respond(s *Stream, status int, header []Field, body []byte) {
	if s.served = false; !s.open || c.err != nil {
		return
	}
	if c.announce(status, len(body)); s.headOnly {
		body = nil
	}
	c.account(s, body)
	c.send(s, header, body)
}

// announce adds the headers with which a whole answer starts.
func (c *serverConn) announce(status, length int) {
	c.status(status)
	if status != http.StatusNoContent && status != http.StatusNotModified {
		c.literal("content-length", string(strconv.AppendInt(make([]byte, 0, 20), int64(length), 10)))
	}
}

// account enters a body, or a piece of one, in the connection's credit.
func (c *serverConn) account(s *Stream, body []byte) {
	if s.Wanted {
		c.credit.earn(answerCredit + len(body))
	} else {
		c.credit.spend(len(body) / sentPerCost)
	}
}

// readClock comes before status.
func (c *serverConn) readClock() {
	if now := time.Now(); now.Unix() != c.second {
		c.second, c.date = now.Unix(), now.UTC().Format(http.TimeFormat)
	}
}

// status adds the headers with which every answer starts.
func (c *serverConn) status(status int) {
	c.field(":status", statuses[status])
	c.field("date", c.date)
}

var statuses = func() (all [600]string) {
	for i := range all {
		all[i] = strconv.Itoa(i)
	}
	return all
}()

// Gone returns a channel that is closed if the client stops waiting for s. It takes the place of OnGone.
func (s *Stream) Gone() <-chan struct{} {
	gone := make(chan struct{})
	s.OnGone(func() { close(gone) })
	return gone
}

// OnGone has f called, with the connection locked, if the client stops waiting for s or has done so.
func (s *Stream) OnGone(f func()) {
	c := s.server
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.gone = f; !s.open {
		f()
	}
}

func (c *serverConn) lost(s *Stream, _ error) {
	if s.gone != nil {
		s.gone()
	}
}

func (c *serverConn) sent(s *Stream) {
	if s.cut { // the client ends it, or else the clock does: curl takes a reset for a failure, whatever came before
		s.since = c.ticks
		return
	}
	c.remove(s)
	c.recycle(s)
}

func (c *serverConn) tick() {
	for id, s := range c.streams {
		if (!s.served || s.unsent != nil) && c.late(s.since) {
			c.reset(id, http2.ErrCodeCancel)
		}
	}
	idle := time.Duration(c.ticks-c.activeAt) * c.limits.Timeout / ticksPerTimeout
	if len(c.streams)+len(c.shelf) == 0 && (c.leaving || idle > c.server.Idle) {
		c.leave()
		c.fail(errIdle)
	}
}

func (c *serverConn) spend(cost int) {
	c.reader.stunted = !c.credit.earned
	c.credit.spend(cost)
	for c.credit.balance < 0 && c.err == nil && c.server.Throttle != nil {
		c.unlock()
		err := c.server.Throttle()
		c.mu.Lock()
		if err != nil {
			c.fail(err)
		}
		c.credit.balance += allowance
	}
}

func (c *serverConn) taken() uint32       { return c.lastTaken }
func (*serverConn) settled(http2.Setting) {}
func (*serverConn) goneAway(uint32)       {}
