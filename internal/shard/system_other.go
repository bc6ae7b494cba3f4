//go:build !linux

package shard

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A poller tells which of its descriptors can be read. This one looks at them
// all each time, which is enough for a laptop.
type poller struct{ fds []unix.PollFd }

func newPoller() (*poller, error) { return &poller{}, nil }

func (p *poller) watch(fd int) error {
	p.fds = append(p.fds, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
	return nil
}

func (p *poller) forget(fd int) {
	p.fds = slices.DeleteFunc(p.fds, func(f unix.PollFd) bool { return f.Fd == int32(fd) })
}

func (p *poller) close() {}

func (p *poller) wait(timeout time.Duration) (ready []int, err error) {
	_, err = moved(unix.Poll(p.fds, int(timeout.Milliseconds())))
	for _, f := range p.fds {
		if f.Revents != 0 {
			ready = append(ready, int(f.Fd))
		}
	}
	return ready, err
}

func (p *poller) rest(timeout time.Duration) (ready []int, err error) { return p.wait(timeout) }
