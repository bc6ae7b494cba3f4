package h2

import (
	"context"
	"errors"
	"net"
	"strconv"

	"golang.org/x/net/http2"
)

const (
	lastStream  = 1<<31 - 1
	mostStreams = 1 << 12 // if the server sets no lower limit
)

var errGoneAway = errors.New("h2: the server is going away")

// A Client is one connection to a server. It never repeats a request.
type Client struct{ c clientConn }

type clientConn struct {
	conn
	most    int
	leaving bool
}

// NewClient greets a server, and waits to be greeted. It takes over the socket.
func NewClient(ctx context.Context, socket net.Conn, limits Limits) (*Client, error) {
	client := new(Client)
	c := &client.c
	c.init(socket, limits, c)
	c.most, c.out = mostStreams, buffer(http2.ClientPreface)
	c.start(http2.Setting{ID: http2.SettingEnablePush})
	defer context.AfterFunc(ctx, client.Close)()
	if !c.take(c.framer.ReadFrame()) {
		c.finish()
		return nil, c.err
	}
	if watched, ok := socket.(Watched); ok {
		watched.Drive(c.read)
	} else {
		go c.read()
	}
	return client, nil
}

// Send sends a request, whose header starts with its pseudo-headers. It never
// waits, and keeps neither header nor body.
//
// If the connection has no room for it, or has ended, Send does nothing and
// returns false. Otherwise answer is called once, and is lent the body. It must
// not wait, as the connection is not read meanwhile.
func (client *Client) Send(header []Field, body []byte, answer func(status int, body []byte, err error)) bool {
	return client.SendForPieces(header, body, nil, nil, answer)
}

// SendForPieces is Send for an answer that may go on for ever. If its status is 200, its body is lent to piece
// as it comes, and not to answer. piece must not wait, and returns false to cancel the rest.
// heard, if set, is lent a whole answer just before answer is, for its headers.
func (client *Client) SendForPieces(header []Field, body []byte, heard func(*Stream), piece func([]byte) bool, answer func(status int, body []byte, err error)) bool {
	c := &client.c
	c.mu.Lock()
	defer c.unlock()
	if c.spent() || len(c.streams) >= c.most {
		return false
	}
	s := c.add((c.last + 1) | 1)
	s.answer, s.heard, s.piece = answer, heard, piece
	c.send(s, header, body)
	return true
}

// Spent reports whether the connection will never take another request.
func (client *Client) Spent() bool {
	client.c.mu.Lock()
	defer client.c.mu.Unlock()
	return client.c.spent()
}

func (c *clientConn) spent() bool { return c.err != nil || c.leaving || c.last == lastStream }

// Retire closes the connection once the requests under way have ended.
func (client *Client) Retire() {
	client.c.mu.Lock()
	defer client.c.mu.Unlock()
	client.c.leaving = true
}

// Close fails the requests under way.
func (client *Client) Close() {
	client.c.mu.Lock()
	defer client.c.unlock()
	client.c.fail(net.ErrClosed)
}

func (c *clientConn) open(id uint32) (*Stream, error) {
	if c.unused(id) {
		return nil, errProtocol
	}
	return nil, nil
}

func (c *clientConn) head(s *Stream) bool {
	s.status, _ = strconv.Atoi(s.Get(":status"))
	s.headed = s.status >= 200 // or the real headers are still to come
	return c.block.pseudo == 1 && (s.headed || s.status >= 100 && !c.block.endsStream)
}

func (c *clientConn) whole(s *Stream) {
	if s.unsent != nil {
		c.framer.WriteRSTStream(s.id, http2.ErrCodeCancel)
	}
	c.remove(s)
	c.lost(s, s.Err)
	c.recycle(s)
}

func (c *clientConn) lost(s *Stream, err error) {
	c.unlock()
	defer c.mu.Lock()
	if err != nil {
		s.answer(0, nil, err)
		return
	}
	if s.heard != nil {
		s.heard(s)
	}
	s.answer(s.status, s.Body, nil)
}

func (c *clientConn) settled(s http2.Setting) {
	if s.ID == http2.SettingMaxConcurrentStreams {
		c.most = int(min(s.Val, mostStreams))
	}
}

func (c *clientConn) goneAway(last uint32) {
	c.leaving = true
	for id := range c.streams {
		if id > last {
			c.lose(id, errGoneAway)
		}
	}
}

// tick gives up on the whole connection if one answer is late, for a server that
// has vanished sends no word of it.
func (c *clientConn) tick() {
	for _, s := range c.streams {
		if c.late(s.since) {
			c.fail(errTimeout)
		}
	}
	if c.spent() && len(c.streams) == 0 {
		c.fail(errIdle)
	}
}

func (*clientConn) sent(*Stream)  {}
func (*clientConn) recall(uint32) {}
func (*clientConn) taken() uint32 { return 0 }

func (*clientConn) drops(uint32, int, bool) bool { return false }

func (*clientConn) spend(int) {} // a client keeps no account of its server
