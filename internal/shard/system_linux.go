package shard

import (
	"errors"
	"os"
	"syscall"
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

	// bed is a second epoll, which holds only the first. The runtime watches it, and it is set to ring only while the loop rests.
	bed   *os.File
	bedFD syscall.RawConn
}

func newPoller() (*poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	bed, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		unix.Close(epoll)
		return nil, err
	}
	err = errors.Join(unix.SetNonblock(bed, true), unix.EpollCtl(bed, unix.EPOLL_CTL_ADD, epoll, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	p := &poller{epoll: epoll, bed: os.NewFile(uintptr(bed), "epoll")}
	if p.bedFD, _ = p.bed.SyscallConn(); err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *poller) watch(fd int) error {
	return unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)})
}

func (p *poller) forget(fd int) { unix.EpollCtl(p.epoll, unix.EPOLL_CTL_DEL, fd, nil) }
func (p *poller) close()        { p.bed.Close(); unix.Close(p.epoll) }

// rest is wait for a loop that has nothing to do. It gives up its processor, or the monitor would preempt it every 10 ms.
func (p *poller) rest(timeout time.Duration) (ready []int, err error) {
	p.bed.SetReadDeadline(time.Now().Add(timeout))
	p.bedFD.Read(func(bed uintptr) (done bool) {
		// The runtime's look at the bed does not use up the one shot. Taking its event does.
		if n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, bed, uintptr(unsafe.Pointer(&p.events)), 1, 0, 0, 0); n == 1 {
			return true
		}
		once := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}
		_, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, bed, unix.EPOLL_CTL_MOD, uintptr(p.epoll), uintptr(unsafe.Pointer(&once)), 0, 0)
		return errno != 0
	})
	return p.wait(0)
}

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
