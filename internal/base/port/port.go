// Package port finds free TCP ports, and keeps them free for a server that
// comes and goes.
package port

import (
	"errors"
	"fmt"
	"net"
	"sync"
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

// hold binds a socket to addr and never listens on it. Linux then passes the
// port over when it picks one for an outgoing connection, of which thousands of
// workers make many, yet lets a listener with SO_REUSEADDR share it. Failing to
// hold the port only loses that protection.
func hold(addr *net.TCPAddr) (release func()) {
	family := syscall.AF_INET6
	var sa syscall.Sockaddr = &syscall.SockaddrInet6{Port: addr.Port, Addr: [16]byte(addr.IP.To16())}
	if ip := addr.IP.To4(); ip != nil {
		family, sa = syscall.AF_INET, &syscall.SockaddrInet4{Port: addr.Port, Addr: [4]byte(ip)}
	}
	fd, err := syscall.Socket(family, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return func() {}
	}
	syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	syscall.Bind(fd, sa)
	return sync.OnceFunc(func() { syscall.Close(fd) })
}
