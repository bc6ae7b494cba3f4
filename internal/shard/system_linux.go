package shard

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The loop's system calls are raw, the sleeping ones included: the runtime is not
// told of them, and the loop keeps its processor (see [Run]). Otherwise the
// runtime's monitor takes that processor back every 10 ms, and each time polls
// at 20 µs for a while, which is a quarter of a quiet shard's CPU time. The
// signal that preempts a goroutine also ends these calls, so they do not hold up
// the garbage collector.

// A poller tells which of its descriptors can be read.
type poller struct {
	epoll  int
	events [512]unix.EpollEvent
	ready  []int
}

func newPoller() (*poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &poller{epoll: epoll}, err
}

func (p *poller) watch(fd int) error {
	return unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)})
}

func (p *poller) forget(fd int) { unix.EpollCtl(p.epoll, unix.EPOLL_CTL_DEL, fd, nil) }
func (p *poller) close()        { unix.Close(p.epoll) }

func (p *poller) wait(timeout time.Duration) (ready []int, err error) {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT,
		uintptr(p.epoll), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), uintptr(timeout.Milliseconds()), 0, 0)
	if errno == unix.EINTR {
		return nil, nil
	} else if errno != 0 {
		return nil, errno
	}
	p.ready = p.ready[:0]
	for _, e := range p.events[:n] {
		p.ready = append(p.ready, int(e.Fd))
	}
	return p.ready, nil
}
