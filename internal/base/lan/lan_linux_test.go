package lan

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestATunedConnectionResendsPromptly(t *testing.T) {
	for name, wrap := range map[string]func(net.Conn) net.Conn{
		"plain": func(c net.Conn) net.Conn { return c },
		"TLS":   func(c net.Conn) net.Conn { return tls.Client(c, &tls.Config{}) },
	} {
		t.Run(name, func(t *testing.T) {
			c := connect(t)
			Tune(wrap(c))
			socket, err := c.SyscallConn()
			if err != nil {
				t.Fatal(err)
			}
			var microseconds int
			socket.Control(func(fd uintptr) {
				microseconds, err = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US)
			})
			if err != nil {
				t.Skip("this kernel has no TCP_RTO_MIN_US:", err)
			}
			got := time.Duration(microseconds) * time.Microsecond
			if got != minRetransmit {
				t.Errorf("the least timeout is %v, and not %v", got, minRetransmit)
			}
		})
	}
}

func connect(t *testing.T) *net.TCPConn {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	c, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c.(*net.TCPConn)
}
