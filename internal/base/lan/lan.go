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
	"time"
)

// minRetransmit is added to the measured round trip to give the retransmission timeout. Linux
// delays an acknowledgment for less than this, so a lower figure costs more packets.
const minRetransmit = 20 * time.Millisecond

// Tune has c resend lost packets promptly. It is meant for both ends, and does nothing
// before Linux 6.15.
func Tune(c net.Conn) { control(c, setMinRetransmit) }

// GiveUpAfter has c fail once the other end's kernel has left bytes unacknowledged for so long. It does nothing but on Linux.
func GiveUpAfter(c net.Conn, patience time.Duration) {
	control(c, func(fd uintptr) { setUserTimeout(fd, patience) })
}

func control(c net.Conn, set func(fd uintptr)) {
	if secured, ok := c.(*tls.Conn); ok {
		c = secured.NetConn()
	}
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return
	}
	socket, err := tcp.SyscallConn()
	if err != nil {
		return
	}
	socket.Control(set)
}
