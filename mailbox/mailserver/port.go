package mailserver

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"reflect"
	"strings"
	"sync"

	nats "github.com/nats-io/nats-server/v2/server"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/lan"
	"github.com/ferrybook/mayfly/internal/base/listener"
	"github.com/ferrybook/mayfly/internal/base/rawio"
	"github.com/ferrybook/mayfly/mailbox"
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
	return &conn{outlet: outlet{Conn: rawio.Conn(accepted), rounds: p.rounds}, port: p, ticket: ticket}, nil
}

// guestSubjects are PREFIX.SERVER.~guest.NAME.LANE, with the prefix of any instance.
const guestSubjects = "mayfly.*.*." + mailbox.Guests + ".*.*"

// Check reports whether a client has shown the token, or a guest's. NATS's own limits then apply to it.
func (p *port) Check(client nats.ClientAuthentication) bool {
	switch token := client.GetOpts().Token; {
	case p.security.Token == "" || p.security.Admits(token):
	case p.security.Guest().Admits(token):
		//guard:library-client-posts-only-as-a-guest skip
		client.RegisterUser(&nats.User{Permissions: &nats.Permissions{Publish: &nats.SubjectPermission{Allow: []string{guestSubjects}}}})
	default:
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
	begun  bool // something has been read
}

func (c *conn) Read(p []byte) (int, error) {
	if err := c.ticket.BeforeRead(); err != nil {
		return 0, err
	}
	if c.begun || !c.port.security.Own {
		return c.outlet.Read(p)
	}
	c.begun = true
	n, err := c.outlet.Read(p[:1])
	if string(p[:n]) != mailbox.Challenge {
		return n, err
	}
	// The client says no more until it has the proof.
	challenge, err := bufio.NewReader(io.LimitReader(c, auth.MaxProof)).ReadString('\n')
	if err != nil {
		return 0, err
	}
	s := c.port.security
	if _, err := fmt.Fprint(c, mailbox.Proof, s.Prove(strings.TrimSpace(challenge), mailbox.ServerName(s.Machine)), "\r\n"); err != nil {
		return 0, err
	}
	return c.Read(p)
}

func (c *conn) Close() error {
	_, unauthenticated := c.port.tickets.LoadAndDelete(c.RemoteAddr())
	if unauthenticated {
		c.ticket.Leave()
	}
	return c.outlet.Close()
}
