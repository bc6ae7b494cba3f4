// Package port finds free TCP ports, and keeps them free for a server that
// comes and goes.
package port

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/ferrybook/mayfly/internal/base/linux"
)

// A Reservation is a port that the kernel hands to nobody who asks for just any
// port, while a server that asks for it by number may still listen there.
type Reservation struct {
	Address string // host:port
	release func()
	fd      int // of one that hold has made
}

// Release gives the port back.
func (r Reservation) Release() { r.release() }

// ErrInUse means that something else listens at the address.
var ErrInUse = errors.New("the port is in use")

// Reserve reserves addr (host:port), or any free port of the host if its port is 0.
// It keeps out nobody who asks for the port by number: see [Own].
//
// Its one socket never listens. A listener that is closed lives on in any child that is being
// started, and would keep out both a second socket that is to hold the port and the server.
func Reserve(addr string) (Reservation, error) { return hold(addr, unix.SO_REUSEADDR) }

// Own is Reserve for a port that nobody else may take meanwhile: no other user, and no other
// caller of Own. Only a server of the same user that sets SO_REUSEPORT can listen there.
//
// The socket listens for a moment, which the kernel lets only one caller do. It then stays
// bound with SO_REUSEPORT alone, which another user cannot match, and Own does not try to.
func Own(addr string) (Reservation, error) {
	if _, number, _ := net.SplitHostPort(addr); number == "0" { // a port that the kernel picks is lost when its socket stops listening
		picked, err := Reserve(addr)
		if err != nil {
			return Reservation{}, err
		}
		defer picked.Release()
		// The socket lives on in any child that is being started, where it must not keep out Extend.
		defer unix.SetsockoptInt(picked.fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
		addr = picked.Address
	}
	r, err := own(addr)
	twin := twinOf(addr)
	if err != nil || twin == "" {
		return r, err
	}
	switch other, err := own(twin); {
	case errors.Is(err, ErrInUse):
		r.Release()
		return Reservation{}, err
	case err == nil: // or else the machine has no IPv6
		r = r.with(other)
	}
	return r, nil
}

// twinOf returns where clients look first for a server that listens at addr, if that is elsewhere.
func twinOf(addr string) string {
	host, number, _ := net.SplitHostPort(addr)
	if at, err := net.ResolveTCPAddr("tcp", addr); host != "localhost" || err != nil || at.IP.To4() == nil {
		return ""
	}
	return net.JoinHostPort("::1", number)
}

func (r Reservation) with(other Reservation) Reservation {
	return Reservation{Address: r.Address, release: func() { r.Release(); other.Release() }}
}

func own(addr string) (Reservation, error) {
	l, err := listen(addr)
	if err != nil {
		return Reservation{}, err
	}
	if err := stopListening(l); err != nil {
		l.Close()
		return Reservation{}, err
	}
	return Reservation{Address: addr, release: func() { l.Close() }}, nil
}

// Extend keeps others from a port that the caller owns on another of the machine's
// addresses too, as far as they have not taken it there already.
func Extend(addr string) Reservation {
	r, err := hold(addr, unix.SO_REUSEPORT)
	if err != nil {
		r = Reservation{Address: addr, release: func() {}}
	}
	if twin := twinOf(addr); twin != "" {
		return r.with(Extend(twin))
	}
	return r
}

func listen(addr string) (*net.TCPListener, error) {
	var how net.ListenConfig
	how.SetMultipathTCP(false) // only plain TCP is known to keep its port when it stops listening
	l, err := how.Listen(context.Background(), "tcp", addr)
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, fmt.Errorf("%s: %w", addr, ErrInUse)
	} else if err != nil {
		return nil, err
	}
	return l.(*net.TCPListener), nil
}

func stopListening(l *net.TCPListener) error {
	socket, err := l.SyscallConn()
	if err != nil {
		return err
	}
	var refused error
	err = socket.Control(func(fd uintptr) {
		refused = errors.Join(
			unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEADDR, 0),
			unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
			unix.Shutdown(int(fd), unix.SHUT_RD))
	})
	return errors.Join(err, refused)
}

// hold binds a socket to addr and never listens on it. Linux then passes the
// port over when it picks one for an outgoing connection, of which thousands of
// workers make many, yet lets a listener with the same option share it.
func hold(addr string, option int) (Reservation, error) {
	at, err := net.ResolveTCPAddr("tcp", addr)
	if err != nil {
		return Reservation{}, err
	}
	fd, number := -1, 0
	if at.IP == nil || at.IP.IsUnspecified() {
		at.IP = net.IPv4zero
		fd, number, err = bind(net.IPv6unspecified, at.Port, option) // which takes in IPv4, as a listener's does
	}
	if fd < 0 && !errors.Is(err, syscall.EADDRINUSE) {
		fd, number, err = bind(at.IP, at.Port, option)
	}
	if errors.Is(err, syscall.EADDRINUSE) {
		err = ErrInUse
	}
	if err != nil {
		return Reservation{}, fmt.Errorf("%s: %w", addr, err)
	}
	host, _, _ := net.SplitHostPort(addr)
	return Reservation{net.JoinHostPort(host, strconv.Itoa(number)), sync.OnceFunc(func() { syscall.Close(fd) }), fd}, nil
}

// bind returns a bound socket, or -1, and the number of its port.
func bind(ip net.IP, number, option int) (fd, bound int, err error) {
	family := syscall.AF_INET6
	var sa syscall.Sockaddr = &syscall.SockaddrInet6{Port: number, Addr: [16]byte(ip.To16())}
	if ip := ip.To4(); ip != nil {
		family, sa = syscall.AF_INET, &syscall.SockaddrInet4{Port: number, Addr: [4]byte(ip)}
	}
	if fd, err = syscall.Socket(family, syscall.SOCK_STREAM|linux.SocketCloseOnExec, 0); err != nil {
		return -1, 0, err
	}
	err = errors.Join(syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, option, 1), syscall.Bind(fd, sa))
	if err == nil {
		sa, err = syscall.Getsockname(fd)
	}
	if err != nil {
		syscall.Close(fd)
		return -1, 0, err
	}
	if sa, ok := sa.(*syscall.SockaddrInet4); ok {
		return fd, sa.Port, nil
	}
	return fd, sa.(*syscall.SockaddrInet6).Port, nil
}
