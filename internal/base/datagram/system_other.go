//go:build !linux

package datagram

import (
	"net/netip"

	"golang.org/x/sys/unix"
)

type address struct{ unix.Sockaddr }

func addressOf(at netip.AddrPort, six bool) address {
	if six {
		return address{&unix.SockaddrInet6{Port: int(at.Port()), Addr: at.Addr().As16()}}
	}
	return address{&unix.SockaddrInet4{Port: int(at.Port()), Addr: at.Addr().As4()}}
}

func receiveFrom(fd int, b []byte, from *address) (n int, err error) {
	n, from.Sockaddr, err = unix.Recvfrom(fd, b, 0)
	return max(n, 0), err
}

func sendTo(fd int, b []byte, to *address) error { return unix.Sendto(fd, b, 0, to.Sockaddr) }
