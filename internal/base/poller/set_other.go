//go:build !linux

package poller

import (
	"errors"
	"net"
)

const supported = false

type set struct{}

func newSet() (*set, error)               { return nil, errors.ErrUnsupported }
func (*set) add(int) error                { return errors.ErrUnsupported }
func (*set) remove(int)                   {}
func (*set) close()                       {}
func (*set) watch(func([]event))          {}
func duplicate(*net.TCPConn) (int, error) { return 0, errors.ErrUnsupported }
func limitUnsent(int, int)                {}
