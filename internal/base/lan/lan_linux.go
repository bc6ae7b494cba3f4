package lan

import (
	"time"

	"golang.org/x/sys/unix"
)

func setMinRetransmit(fd uintptr) {
	// An older kernel refuses, and the connection works as it always did.
	unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(minRetransmit.Microseconds()))
}

func setUserTimeout(fd uintptr, patience time.Duration) {
	unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(patience.Milliseconds()))
}

func setMostUnsent(fd uintptr, bytes int) {
	unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes)
}
