//go:build !linux

package limiter

import "syscall"

func limitRetransmission(_, _ string, _ syscall.RawConn) error { return nil }
