package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strconv"
	"strings"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/port"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
)

// ports are the ports that this machine's servers listen at.
type ports struct {
	self     string
	basePort int // 0 for a lone machine, which takes any that are free on loopback
	reserved map[string]port.Reservation
	kept     []string // a lone machine's gateways' addresses from its last run, or "" for one that is lost
}

// keep reserves the addresses that a lone machine's gateways had, which clients may have been given.
func (p *ports) keep(addresses []string) {
	for n, was := range addresses {
		var addr string
		if err := patiently(func() (err error) { addr, err = p.reserve("kept "+was, was); return err }); err != nil {
			slog.Warn("a gateway gets another address, so give its clients the one in /v1/processes", "server", topology.ID(topology.Gateway, n), "was", was, "cause", err)
		}
		p.kept = append(p.kept, addr)
	}
}

// of returns the address of a port on one of several machines.
func (p *ports) of(host string, offset int) string {
	return net.JoinHostPort(host, strconv.Itoa(p.basePort+offset))
}

// locate gives t its addresses, and reserves this machine's.
func (p *ports) locate(t topology.Topology) (err error) {
	t.Locate(func(host string, offset int) string {
		addr := p.of(host, offset)
		switch {
		case host != p.self || err != nil:
		case p.basePort == 0:
			addr, err = p.reserve(addr, "127.0.0.1:0")
		default:
			_, err = p.reserve(addr, p.bind(addr))
		}
		return addr
	})
	for n := range min(len(p.kept), len(t.Servers[topology.Gateway])) {
		g := &t.Servers[topology.Gateway][n]
		g.Address = cmp.Or(p.kept[n], g.Address)
	}
	if errors.Is(err, port.ErrInUse) {
		err = fmt.Errorf("%w: move the cluster with --base-port", err)
	}
	return err
}

// reserve reserves addr once for a purpose, and returns it with its port filled in.
func (p *ports) reserve(purpose, addr string) (string, error) {
	r, ok := p.reserved[purpose]
	if !ok {
		var err error
		if r, err = port.Own(addr); err != nil {
			return "", err
		}
		p.reserved[purpose] = r
	}
	return r.Address, nil
}

// extend reserves one of the ports on another address too.
func (p *ports) extend(addr string) {
	if purpose := "also " + addr; p.reserved[purpose].Address == "" {
		p.reserved[purpose] = port.Extend(addr)
	}
}

func (p *ports) release() {
	for _, r := range p.reserved {
		r.Release()
	}
}

// bind returns where to listen so as to be reached at addr. A name is no guide
// to an interface: on its own machine it often stands for a loopback address.
func (p *ports) bind(addr string) string {
	host, number, _ := net.SplitHostPort(addr)
	if _, err := netip.ParseAddr(host); err == nil || auth.Loopback(host) {
		return addr
	}
	return ":" + number
}

// A door is a port for outsiders.
type door struct {
	bind, address string // where to listen, and where clients find it
}

// open reserves the door that a flag names. In a cluster file, an address with
// no host is this machine's own if the door has a token, and loopback if not.
func (p *ports) open(flag, addr, tokenVariable string) (door, error) {
	security, err := auth.FromEnv(tokenVariable)
	if err != nil {
		return door{}, err
	}
	if strings.HasPrefix(addr, ":") && p.basePort != 0 {
		if security.Token != "" || auth.Loopback(p.self) {
			addr = p.bind(net.JoinHostPort(p.self, addr[1:]))
		} else {
			addr = "127.0.0.1" + addr
		}
	}
	if err := security.CheckListen(addr); err != nil {
		return door{}, fmt.Errorf("%s %w: set %s", flag, err, tokenVariable)
	}
	bind, err := p.reserve(flag, addr)
	if errors.Is(err, port.ErrInUse) {
		err = fmt.Errorf("%w: stop what listens there, or choose another", err)
	}
	if err != nil {
		return door{}, fmt.Errorf("%s %w", flag, err)
	}
	host, number, _ := net.SplitHostPort(bind)
	if ip, err := netip.ParseAddr(host); host == "" || err == nil && ip.IsUnspecified() {
		host = p.self
	}
	return door{bind, net.JoinHostPort(host, number)}, nil
}

// at returns the same door, on the port of addr.
func (d door) at(addr string) door {
	_, number, _ := net.SplitHostPort(addr)
	move := func(addr string) string {
		host, _, _ := net.SplitHostPort(addr)
		return net.JoinHostPort(host, number)
	}
	return door{move(d.bind), move(d.address)}
}
