package datagram

import (
	"context"
	"net"
	"net/netip"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/rawio"
	"github.com/ferrybook/mayfly/internal/base/resolve"
)

// lookUpEvery is the least time between two lookups of one name.
const lookUpEvery = time.Second

// A Client asks any server on one link. It is not safe for concurrent use.
//
// Nothing in it blocks. Go's poller does not know of its socket, so an answer wakes no thread:
// it waits in the kernel until Receive is called.
type Client struct {
	questions, answers key
	servers            map[string]*server // by host:port
	in, out            packet
	sendTo             func(fd int, b []byte, to *address) error

	fd     int  // -1 until the first question
	six    bool // the socket takes IPv6 addresses, and IPv4 ones in that form
	closed bool

	clogged []cloggedSocket // oldest first
}

// A cloggedSocket could send no more, and is kept only for the answers that are owed to it.
//
// A datagram for a dead machine on the same subnet waits seconds in the kernel for that machine's hardware
// address, and takes up its socket's buffer meanwhile. Two such machines would cut the client off from all the rest.
type cloggedSocket struct {
	fd    int
	since time.Time
}

const (
	// keepClogged is how long such a socket is read, and maxClogged how many are.
	keepClogged = time.Second
	maxClogged  = 16
)

type server struct {
	name     []byte
	at       atomic.Pointer[netip.AddrPort] // nil until it has been found
	lookedUp time.Time
	lookUps  int
}

// NewClient returns a client on a link.
func NewClient(link auth.Security) *Client {
	c := &Client{servers: map[string]*server{}, sendTo: sendTo, fd: -1}
	c.questions, c.answers = keys(link)
	return c
}

// Find looks up addr (host:port) in the background. It is to be called before the first question, and
// when the server is silent. If the host has several addresses, each lookup takes the next.
func (c *Client) Find(addr string) {
	s := c.servers[addr]
	if s == nil {
		host, _, _ := net.SplitHostPort(addr)
		s = &server{name: []byte(host)}
		c.servers[addr] = s
	} else if time.Since(s.lookedUp) < lookUpEvery {
		return
	}
	s.lookedUp = time.Now()
	if at, err := netip.ParseAddrPort(addr); err == nil {
		s.at.Store(&at)
		return
	}
	go s.lookUp(addr, s.lookUps)
	s.lookUps++
}

func (s *server) lookUp(addr string, turn int) {
	host, digits, _ := net.SplitHostPort(addr)
	port, _ := strconv.ParseUint(digits, 10, 16)
	if found, _ := resolve.Host(context.Background(), host); len(found) > 0 {
		if ip, err := netip.ParseAddr(found[turn%len(found)]); err == nil {
			s.at.Store(new(netip.AddrPortFrom(ip, uint16(port))))
		}
	}
}

// Send sends a question. One that cannot leave is lost, as on the way.
func (c *Client) Send(addr string, question []byte) {
	s := c.servers[addr]
	if s == nil || !c.open() {
		return
	}
	if at := s.at.Load(); at != nil && (c.six || at.Addr().Is4()) {
		to := addressOf(*at, c.six)
		sealed := c.questions.seal(&c.out, question, s.name)
		//guard:dead-machines-do-not-clog-datagrams len(c.clogged) < maxClogged => false
		if c.sendTo(c.fd, sealed, &to) == unix.EAGAIN && len(c.clogged) < maxClogged {
			c.clogged, c.fd = append(c.clogged, cloggedSocket{c.fd, time.Now()}), -1
			if c.open() {
				c.sendTo(c.fd, sealed, &to)
			}
		}
	}
}

func (c *Client) open() bool {
	if c.fd >= 0 || c.closed {
		return !c.closed
	}
	fd, err := unix.Socket(unix.AF_INET6, unix.SOCK_DGRAM, 0)
	if c.six = err == nil; c.six {
		unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0)
	} else if fd, err = unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0); err != nil {
		return false
	}
	unix.CloseOnExec(fd)
	unix.SetNonblock(fd, true)
	unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 2<<20) // a thousand answers, if the kernel allows
	c.fd = fd
	return true
}

// Receive returns the next answer that has come, or nil. It is good until the next call.
func (c *Client) Receive() []byte {
	for _, old := range c.clogged {
		if answer := c.receive(old.fd); answer != nil {
			return answer
		}
	}
	if len(c.clogged) > 0 && time.Since(c.clogged[0].since) > keepClogged {
		unix.Close(c.clogged[0].fd)
		c.clogged = c.clogged[1:]
	}
	return c.receive(c.fd)
}

func (c *Client) receive(fd int) []byte {
	const maxStrays = 16 // a flood of them must not hold up the caller
	for i := 0; i < maxStrays && fd >= 0; i++ {
		n, err := rawio.Read(fd, c.in[:])
		if err != nil {
			break
		}
		if answer, ok := c.answers.open(c.in[:n], nil); ok {
			return answer
		}
	}
	return nil
}

// Close closes the sockets.
func (c *Client) Close() {
	if c.fd >= 0 {
		unix.Close(c.fd)
	}
	for _, old := range c.clogged {
		unix.Close(old.fd)
	}
	c.fd, c.closed, c.clogged = -1, true, nil
}
