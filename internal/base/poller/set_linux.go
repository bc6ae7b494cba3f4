package poller

import (
	"cmp"
	"net"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const supported = true

// A set is an epoll descriptor, which the runtime watches like any socket.
type set struct {
	fd   int
	file *os.File
}

func newSet() (*set, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	unix.SetNonblock(fd, true) // or the runtime would not watch it
	return &set{fd, os.NewFile(uintptr(fd), "epoll")}, nil
}

func (s *set) add(fd int) error {
	e := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLPRI | unix.EPOLLET, Fd: int32(fd)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(s.fd, unix.EPOLL_CTL_ADD, fd, &e))
}

// remove is needed since a child that is being started may have a copy of the descriptor.
func (s *set) remove(fd int) { unix.EpollCtl(s.fd, unix.EPOLL_CTL_DEL, fd, nil) }

func (s *set) close() { s.file.Close() }

// watch returns once the set is closed. All of it is one read to the runtime, which forgets what it has heard whenever a read begins.
func (s *set) watch(deliver func([]event)) {
	const broken = unix.EPOLLHUP | unix.EPOLLERR
	ready, events := make([]unix.EpollEvent, batch), make([]event, 0, batch)
	raw, _ := s.file.SyscallConn()
	raw.Read(func(fd uintptr) (done bool) {
		for {
			// It never waits, and so need not tell the runtime.
			n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, fd, uintptr(unsafe.Pointer(&ready[0])), batch, 0, 0, 0)
			if errno != 0 {
				return false
			}
			events = events[:0]
			for _, e := range ready[:n] {
				ended := e.Events&(unix.EPOLLRDHUP|unix.EPOLLPRI|broken) != 0
				events = append(events, event{fd: int(e.Fd), in: ended || e.Events&unix.EPOLLIN != 0, out: e.Events&(unix.EPOLLOUT|broken) != 0, ended: ended})
			}
			if deliver(events); n < batch {
				return false
			}
		}
	})
}

func duplicate(c *net.TCPConn) (fd int, err error) {
	raw, _ := c.SyscallConn()
	closed := raw.Control(func(old uintptr) { fd, err = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, cmp.Or(closed, os.NewSyscallError("fcntl", err))
}

func limitUnsent(fd, bytes int) {
	unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes)
}
