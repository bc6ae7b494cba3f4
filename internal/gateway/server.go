package gateway

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/h2"
	"github.com/ferrybook/mayfly/internal/base/listener"
	"github.com/ferrybook/mayfly/internal/base/poller"
)

const (
	// When the gateway stops, its calls have drainTimeout to be decided, and the rest abandonTimeout to be told that they are not.
	drainTimeout   = 3 * time.Second
	abandonTimeout = 500 * time.Millisecond
	drainPause     = 20 * time.Millisecond

	// http2Greeting is how HTTP/2 begins, with TLS or without.
	http2Greeting = "PRI "

	// useTLS answers a client that has come in the clear. If it were only hung up on, it would try again and again.
	useTLS = "HTTP/1.0 400 Bad Request\r\nContent-Type: application/problem+json\r\nCache-Control: no-store\r\n\r\n" +
		`{"type":"about:blank","title":"Bad Request","status":400,"code":"bad_request","detail":"this gateway runs with --tls, so its URL must begin with https://"}` + "\n"
)

// Serve answers HTTP/1.1 and HTTP/2 until ctx is done, and closes the listeners.
//
// HTTP/2 and plain HTTP/1.1 requests have fast paths, which take much less CPU time than
// net/http does (journal/decisions/gateway.md). Everything else is net/http's.
func (g *Gateway) Serve(ctx context.Context, listeners ...net.Listener) {
	var sockets poller.Poller
	defer sockets.Close()
	var accepting, beside sync.WaitGroup
	serving, stop := context.WithCancel(ctx)
	defer beside.Wait()
	defer stop()
	for _, e := range g.endpoints {
		if e.Beside != nil {
			beside.Go(func() { e.Beside(serving, g) })
		}
	}
	for _, l := range listeners {
		if secure, ok := l.(auth.TLSListener); ok {
			l = tls.NewListener(sockets.Listener(secure.Listener), secure.Config)
		} else {
			l = sockets.Listener(l)
		}
		accepting.Go(func() { g.accept(ctx, l) })
	}
	accepting.Wait()
	g.drain()
}

func (g *Gateway) accept(ctx context.Context, l net.Listener) {
	defer context.AfterFunc(ctx, func() { l.Close() })()
	for {
		accepted, ticket, err := g.connections.Accept(l)
		if err != nil {
			return // l is closed
		}
		c := g.newConn(accepted, ticket)
		go func() {
			defer c.survive()
			g.serveConn(ctx, c)
		}()
	}
}

func (g *Gateway) serveConn(ctx context.Context, c *conn) {
	defer c.Close()
	err := c.greet()
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		io.WriteString(plain.Conn, useTLS)
	}
	if err != nil {
		return
	}
	if bytes.HasPrefix(c.ahead, []byte(http2Greeting)) {
		g.serveHTTP2(ctx, c)
		return
	}
	more := g.servePlain(c)
	if more {
		g.serveHTTP1(c)
	}
}

// drain answers the calls that have been taken, and hangs up on everyone. Meanwhile each answer
// asks its client to leave, and a new call is refused. Watchers resume elsewhere.
func (g *Gateway) drain() {
	g.stopping.Store(true)
	owed := func() int64 {
		return g.calls.inside.Load() + g.pages.inside.Load() + g.unfinished.Load() + int64(g.refusals.count())
	}
	time.Sleep(drainPause) // for the calls that are just being read
	for until := time.Now().Add(drainTimeout); owed() > 0 && time.Now().Before(until); {
		time.Sleep(drainPause)
	}
	g.abandoned.Store(true)
	for until := time.Now().Add(abandonTimeout); owed()+g.waits.inside.Load() > 0 && g.backend.Abandon != nil && time.Now().Before(until); {
		g.backend.Abandon()
		time.Sleep(drainPause)
	}
	time.Sleep(2 * drainPause) // for the last answers to be written
	g.connections.Close()
}

// A conn is a client's connection, with its standing in the port's limits.
type conn struct {
	net.Conn
	socket  *poller.Socket // that Conn is, or has beneath its TLS; nil if it has none
	gateway *Gateway
	ticket  *listener.Ticket
	closed  sync.Once
	ahead   []byte // read already, and not yet by the HTTP server
}

func (g *Gateway) newConn(accepted net.Conn, ticket *listener.Ticket) *conn {
	g.metrics.connections.Inc()
	c := &conn{Conn: accepted, gateway: g, ticket: ticket}
	if secure, ok := accepted.(*tls.Conn); ok {
		accepted = secure.NetConn()
	}
	c.socket, _ = accepted.(*poller.Socket)
	return c
}

// greet needs no deadline, because an unauthenticated connection's ticket has one.
func (c *conn) greet() error {
	if _, secure := c.Conn.(*tls.Conn); secure && !(c.speaks() && c.ticket.AwaitHandshake() && c.speaks()) {
		return net.ErrClosed
	}
	buffer := make([]byte, plainBuffer)
	n, err := io.ReadAtLeast(c.Conn, buffer, len(http2Greeting))
	c.ahead = buffer[:n]
	return err
}

// speaks waits for the client's first bytes, and reports whether it is still there.
func (c *conn) speaks() bool { return c.socket == nil || c.socket.Speaks() }

// authorize is Gateway.admit, and trusts a connection that has shown a token.
func (c *conn) authorize(authorization string) *auth.Grant {
	grant := c.gateway.admit(authorization)
	if grant != nil {
		c.ticket.Trust()
	}
	return grant
}

func (c *conn) Read(p []byte) (int, error) {
	if len(c.ahead) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.ahead)
	c.ahead = c.ahead[n:]
	return n, nil
}

func (c *conn) setHasty(hasty bool) {
	if c.socket != nil {
		c.socket.SetHasty(hasty)
	}
}

// flush waits until what hasty writes have left is sent. Later writes wait too.
func (c *conn) flush() (err error) {
	if c.setHasty(false); c.socket != nil {
		_, err = c.socket.Write(nil)
	}
	return err
}

// writeInParts writes under the deadline that has been set, and moves that on for as long as the client keeps taking.
func (c *conn) writeInParts(p []byte) (written int, err error) {
	for part := range slices.Chunk(p, h2.AnswerPart) {
		if written > 0 {
			c.SetWriteDeadline(time.Now().Add(listener.WriteTimeout))
		}
		n, err := c.Write(part)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

func (c *conn) Close() error {
	defer c.closed.Do(func() {
		c.ticket.Leave()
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
