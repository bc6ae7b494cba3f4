package port

import (
	"net"
	"sync"
	"syscall"
)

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
