package spawn

import (
	"errors"
	"net"
	"runtime"
	"syscall"
	"testing"
)

// Bug CI1. A connection that is being made takes a port as this one does, with no SO_REUSEADDR.
func TestAStoppedClusterKeepsItsPorts(t *testing.T) {
	c := &Cluster{exited: make(chan struct{})}
	close(c.exited)
	if err := errors.Join(c.fillDefaults(), c.Stop()); err != nil {
		t.Fatal(err)
	}
	own, err := net.ResolveTCPAddr("tcp", c.Admin)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := (&net.Dialer{LocalAddr: own}).Dial("tcp", c.Listen); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("its admin port is free for anyone: %v", err)
	}
	runtime.KeepAlive(c)
}
