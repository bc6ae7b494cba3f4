package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"runtime/debug"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/link/quiet"
)

const (
	greetTimeout = 10 * time.Second // for a new connection's first bytes
	readTimeout  = 10 * time.Second
	writeTimeout = 10 * time.Second
	idleTimeout  = 2 * time.Minute
	drainTimeout = time.Second
	acceptPause  = 20 * time.Millisecond

	maxHeader = 8 << 10

	// http2Greeting is how HTTP/2 begins, with TLS or without.
	http2Greeting = "PRI "
)

// Serve answers HTTP/1.1 and HTTP/2 on l until ctx is done, and closes it.
//
// Each version has its own server, fasthttp or h2, since net/http takes much more
// CPU time than either (journal/gateway.md).
func (g *Gateway) Serve(ctx context.Context, l net.Listener) error {
	http1 := g.newHTTP1()
	defer g.drain()
	defer context.AfterFunc(ctx, func() { l.Close() })()
	for {
		accepted, err := l.Accept()
		switch {
		case ctx.Err() != nil && err != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		case err != nil: // out of descriptors, most likely
			complaints.Do(func() { slog.Warn("cannot accept a connection", "err", err) })
			time.Sleep(acceptPause)
			continue
		}
		c := g.admit(accepted)
		go func() {
			defer c.survive()
			switch {
			case c.greet() != nil:
				c.Close()
			case string(c.greeting) == http2Greeting:
				g.serveHTTP2(ctx, c)
			default:
				http1.ServeConn(c)
			}
		}()
	}
}

// drain gives the calls in flight a moment to end, and hangs up on everyone.
// Whoever was still waiting will retry.
func (g *Gateway) drain() {
	for until := time.Now().Add(drainTimeout); g.calls.inside.Load() > 0 && time.Now().Before(until); {
		time.Sleep(acceptPause)
	}
	time.Sleep(acceptPause) // for the last answers to be written
	g.connections.empty()
}

// A conn is a client's connection, with its place in the lobby.
type conn struct {
	net.Conn
	gateway  *Gateway
	place    guest
	closed   sync.Once
	greeting []byte // read already, and not yet by the HTTP server
	turn     *turn  // of HTTP/1.1
}

func (g *Gateway) admit(accepted net.Conn) *conn {
	c := &conn{Conn: quiet.Conn(accepted), gateway: g, place: guest{socket: accepted}}
	if secure, ok := accepted.(*tls.Conn); ok {
		c.place.socket = secure.NetConn() // a polite goodbye could block
	}
	g.metrics.connections.Inc()
	g.connections.enter(&c.place, 1)
	return c
}

func (c *conn) greet() error {
	c.SetDeadline(time.Now().Add(greetTimeout))
	defer c.SetDeadline(time.Time{})
	c.greeting = make([]byte, len(http2Greeting))
	_, err := io.ReadFull(c.Conn, c.greeting)
	return err
}

func (c *conn) Read(p []byte) (int, error) {
	if len(c.greeting) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.greeting)
	c.greeting = c.greeting[n:]
	return n, nil
}

// Write counts a large HTTP/1.1 answer against the lobby until its client has
// taken it.
func (c *conn) Write(p []byte) (int, error) {
	if c.turn != nil && len(p) > 4*smallBody {
		transfer := guest{socket: c.place.socket}
		c.gateway.transfers.enter(&transfer, len(p))
		defer c.gateway.transfers.leave(&transfer)
	}
	return c.Conn.Write(p)
}

func (c *conn) Close() error {
	defer c.closed.Do(func() {
		c.gateway.connections.leave(&c.place)
		c.gateway.metrics.connections.Dec()
	})
	return c.Conn.Close()
}

// survive makes a panic cost one connection, as net/http does.
func (c *conn) survive() {
	if v := recover(); v != nil {
		slog.Error("panic while serving a client", "panic", v, "stack", string(debug.Stack()))
		c.Close()
	}
}
