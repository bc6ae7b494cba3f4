// Package linux has the system calls that a machine of a cluster needs, and only Linux has.
// Elsewhere they fail, so that the commands that only talk to a cluster can be built there.
package linux

import (
	"errors"
	"runtime"
)

// ErrOnly refuses what needs Linux.
var ErrOnly = errors.New("this needs Linux: on " + runtime.GOOS + ", mayfly can only talk to a cluster that runs elsewhere")
