// Package lan tunes TCP for the links between a cluster's own machines.
//
// Linux waits at least 200 ms before it resends a lost packet that no other follows, which
// is most of ours. That suits the Internet, but here it is a hundred round trips, and a machine
// that loses a few packets would set the whole cluster's tail. Losses are too rare in any one
// worker's traffic to be measured in time, so we make them cheap instead.
package lan

import (
	"crypto/tls"
	"net"
	"syscall"
	"time"
)

// minRetransmit is added to the measured round trip to give the retransmission timeout. Linux
// delays an acknowledgment for less than this, so a lower figure costs more packets.
const minRetransmit = 20 * time.Millisecond

// Tune has c resend lost packets promptly. It is meant for both ends, and does nothing
// before Linux 6.15.
func Tune(c net.Conn) { control(c, setMinRetransmit) }

// GiveUpAfter has c fail once the other end's kernel has left bytes unacknowledged for so long, or with 0 for as long as the system allows. It does nothing but on Linux.
func GiveUpAfter(c net.Conn, patience time.Duration) {
	control(c, func(fd uintptr) { setUserTimeout(fd, patience) })
}

// Dialer returns a dialer whose connections fail once the server's kernel has been silent for so long.
// That tells a server which is gone or cut off from a slow one, whose kernel still answers.
func Dialer(silence time.Duration) *net.Dialer {
	d := QuietDialer(silence)
	d.KeepAliveConfig = net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 2}
	return d
}

// QuietDialer is Dialer without a probe each second. It notices only a silence that follows a write.
func QuietDialer(silence time.Duration) *net.Dialer {
	return &net.Dialer{
		Timeout: silence,
		Control: func(_, _ string, socket syscall.RawConn) error { // TCP sends no keep-alives while data is unacknowledged
			return socket.Control(func(fd uintptr) { setUserTimeout(fd, silence) })
		},
	}
}

// QueueLittle is a dialer's Control. A write then returns only once nearly all its bytes have left, and so shows
// the link's pace. The kernel would otherwise take megabytes at once. It does nothing but on Linux.
func QueueLittle(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) { setMostUnsent(fd, 128<<10) })
}

// Relax gives a connection from [Dialer] the patience of any other, and spares it a probe each second.
func Relax(c net.Conn) {
	GiveUpAfter(c, 0)
	if tcp, ok := tcpUnder(c); ok {
		tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true})
	}
}

func tcpUnder(c net.Conn) (*net.TCPConn, bool) {
	if secured, ok := c.(*tls.Conn); ok {
		c = secured.NetConn()
	}
	tcp, ok := c.(*net.TCPConn)
	return tcp, ok
}

func control(c net.Conn, set func(fd uintptr)) {
	tcp, ok := tcpUnder(c)
	if !ok {
		return
	}
	socket, err := tcp.SyscallConn()
	if err != nil {
		return
	}
	socket.Control(set)
}
