//go:build !linux

package vouch

import (
	"time"

	"golang.org/x/sys/unix"
)

const bootClock = unix.CLOCK_MONOTONIC

func ring(*cells) {}

// awaitRing cannot tell, so it takes it that a worker has asked.
func awaitRing(*cells) bool { time.Sleep(100 * time.Millisecond); return true }

func readBootClock() (t unix.Timespec) {
	unix.ClockGettime(bootClock, &t) // it fails only for a clock that does not exist
	return t
}
