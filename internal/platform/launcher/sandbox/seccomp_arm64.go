//go:build linux

package sandbox

import "golang.org/x/sys/unix"

const arch = unix.AUDIT_ARCH_AARCH64

var (
	openers     = []opener{{unix.SYS_OPENAT, 2}}
	refusedHere []uint32
)
