package limiter

import (
	"net"
	"syscall"
	"time"
)

// deadAfter is how long a server's kernel may acknowledge nothing.
const deadAfter = 3 * time.Second

// Dialer returns the dialer for a limiter's calls. Since those are not cancelled, it is
// left to TCP to tell a server that is gone from one that is slow, whose kernel still
// answers. Without that, a dead connection would keep its place for all of maxRun.
func Dialer() *net.Dialer { return DialerWithin(deadAfter) }

// DialerWithin is [Dialer] for a server whose kernel may be silent for only so long.
func DialerWithin(silence time.Duration) *net.Dialer {
	return &net.Dialer{
		Timeout:         silence,
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 2},
		Control:         func(network, _ string, c syscall.RawConn) error { return limitRetransmission(network, c, silence) },
	}
}
