package datagram

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These system calls are raw, for the reason that package rawio gives.

type address struct {
	raw  unix.RawSockaddrInet6 // or the shorter one of IPv4
	size uint32
}

func addressOf(at netip.AddrPort, six bool) (a address) {
	if six {
		a = address{unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: at.Addr().As16()}, unix.SizeofSockaddrInet6}
	} else {
		*(*unix.RawSockaddrInet4)(unsafe.Pointer(&a.raw)) = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: at.Addr().As4()}
		a.size = unix.SizeofSockaddrInet4
	}
	binary.BigEndian.PutUint16((*[2]byte)(unsafe.Pointer(&a.raw.Port))[:], at.Port())
	return a
}

func receiveFrom(fd int, b []byte, from *address) (int, error) {
	from.size = unix.SizeofSockaddrInet6
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(fd), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), 0,
		uintptr(unsafe.Pointer(&from.raw)), uintptr(unsafe.Pointer(&from.size)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

func sendTo(fd int, b []byte, to *address) error {
	_, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(fd), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), 0, uintptr(unsafe.Pointer(&to.raw)), uintptr(to.size))
	if errno != 0 {
		return errno
	}
	return nil
}
