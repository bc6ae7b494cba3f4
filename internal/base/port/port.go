// Package port finds free TCP ports, and keeps them free for a server that
// comes and goes.
package port

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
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

// Own is Reserve for a port that nobody else may take meanwhile: no other user, and no other
// caller of Own. Only a server of the same user that sets SO_REUSEPORT can listen there.
func Own(addr string) (Reservation, error) {
	if _, number, _ := net.SplitHostPort(addr); number == "0" { // a port that the kernel picks is lost when its socket stops listening
		picked, err := Reserve(addr)
		if err != nil {
			return Reservation{}, err
		}
		defer picked.Release()
		addr = picked.Address
	}
	l, err := net.Listen("tcp", addr)
	if errors.Is(err, syscall.EADDRINUSE) {
		return Reservation{}, fmt.Errorf("%s: %w", addr, ErrInUse)
	} else if err != nil {
		return Reservation{}, err
	}
	socket, err := l.(*net.TCPListener).SyscallConn()
	if err == nil {
		socket.Control(func(fd uintptr) { // it stays bound, and stops listening
			err = errors.Join(
				unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEADDR, 0),
				unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
				unix.Shutdown(int(fd), unix.SHUT_RD))
		})
	}
	if err != nil {
		l.Close()
		return Reservation{}, err
	}
	return Reservation{addr, func() { l.Close() }}, nil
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
