package vouch

import "golang.org/x/sys/unix"

// bootClock runs on while the machine is suspended, so waking is no leap.
const bootClock = unix.CLOCK_BOOTTIME
