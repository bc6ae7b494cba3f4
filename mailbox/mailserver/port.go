package mailserver

import (
	"errors"
	"net"
	"reflect"
	"sync"

	nats "github.com/nats-io/nats-server/v2/server"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/lan"
	"github.com/ferrybook/mayfly/internal/base/listener"
	"github.com/ferrybook/mayfly/internal/base/rawio"
)

// A port keeps NATS's connections in a [listener.Pool] until they have shown the token.
// It is both where NATS accepts them and how it checks the token.
type port struct {
	net.Listener
	security auth.Security
	pool     *listener.Pool
	rounds   *rounds
	tickets  sync.Map // of *listener.Ticket, by remote address
}

// install has s accept from the port. NATS uses the listener that it finds in its own
// field, but has no option to set it, and a relay in front would slow every letter.
func (p *port) install(s *nats.Server) error {
	field := reflect.ValueOf(s).Elem().FieldByName("listener")
	if !field.IsValid() || field.Type() != reflect.TypeFor[net.Listener]() {
		return errors.New("this version of NATS cannot be given a listener")
	}
	*(*net.Listener)(field.Addr().UnsafePointer()) = p
	return nil
}

func (p *port) Accept() (net.Conn, error) {
	accepted, ticket, err := p.pool.Accept(p.Listener)
	if err != nil {
		return nil, err
	}
	lan.Tune(accepted)
	p.tickets.Store(accepted.RemoteAddr(), ticket)
	return &conn{outlet{Conn: rawio.Conn(accepted), rounds: p.rounds}, p, ticket}, nil
}

// Check reports whether a client has shown the token. NATS's own limits then apply to it.
func (p *port) Check(client nats.ClientAuthentication) bool {
	if p.security.Token != "" && !p.security.Admits(client.GetOpts().Token) {
		return false
	}
	found, _ := p.tickets.LoadAndDelete(client.RemoteAddress())
	if ticket, ok := found.(*listener.Ticket); ok {
		ticket.Trust()
		ticket.Leave()
	}
	return true
}

type conn struct {
	outlet
	port   *port
	ticket *listener.Ticket
}

func (c *conn) Read(p []byte) (int, error) {
	if err := c.ticket.BeforeRead(); err != nil {
		return 0, err
	}
	return c.outlet.Read(p)
}

func (c *conn) Close() error {
	_, unauthenticated := c.port.tickets.LoadAndDelete(c.RemoteAddr())
	if unauthenticated {
		c.ticket.Leave()
	}
	return c.outlet.Close()
}
