//go:build !linux

package limiter

import (
	"syscall"
	"time"
)

func limitRetransmission(string, syscall.RawConn, time.Duration) error { return nil }
