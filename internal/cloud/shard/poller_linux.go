package shard

import (
	"time"

	"golang.org/x/sys/unix"
)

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
	n, err := moved(unix.EpollWait(p.epoll, p.events[:], int(timeout.Milliseconds())))
	p.ready = p.ready[:0]
	for _, e := range p.events[:n] {
		p.ready = append(p.ready, int(e.Fd))
	}
	return p.ready, err
}
