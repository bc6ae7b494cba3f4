//go:build !linux

package rawio

import (
	"syscall"
	"time"
)

// Only Linux has system calls that a program may make for itself.

func Read(fd int, b []byte) (int, error) {
	n, err := syscall.Read(fd, b)
	return max(n, 0), err
}

func Write(fd int, b []byte) (int, error) {
	n, err := syscall.Write(fd, b)
	return max(n, 0), err
}

// A nap here is an ordinary sleep, during which the runtime looks at the network.
type bell struct{}

func newBell() *bell { return nil }
func (*bell) ring()  {}
func (*bell) close() {}

func Nap(d time.Duration, _ bool) { time.Sleep(d) }
