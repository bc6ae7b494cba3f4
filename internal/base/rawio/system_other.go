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

var readPipe, writePipe = Read, Write

func Nap(d time.Duration, _ bool) { time.Sleep(d) }
