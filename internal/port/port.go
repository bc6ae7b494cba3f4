// Package port finds free TCP ports, and keeps them free for a server that
// comes and goes.
package port

import (
	"errors"
	"fmt"
	"net"
	"syscall"
)

// A Reservation is a port that the kernel hands to nobody who asks for just any
// port, while a server that asks for it by number may still listen there.
type Reservation struct {
	Address string // host:port
	release func()
}

// Release gives the port back.
func (r Reservation) Release() { r.release() }

// ErrInUse means that something else listens at the address.
var ErrInUse = errors.New("the port is in use")

// Reserve reserves addr (host:port), or any free port of the host if its port is 0.
func Reserve(addr string) (Reservation, error) {
	l, err := net.Listen("tcp", addr)
	if errors.Is(err, syscall.EADDRINUSE) {
		return Reservation{}, fmt.Errorf("%s: %w", addr, ErrInUse)
	} else if err != nil {
		return Reservation{}, err
	}
	bound := l.Addr().(*net.TCPAddr)
	l.Close()
	host, _, _ := net.SplitHostPort(addr)
	return Reservation{net.JoinHostPort(host, fmt.Sprint(bound.Port)), hold(bound)}, nil
}
