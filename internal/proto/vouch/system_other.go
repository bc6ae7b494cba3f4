//go:build !linux

package vouch

import "golang.org/x/sys/unix"

const bootClock = unix.CLOCK_MONOTONIC
