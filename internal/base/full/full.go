// Package full tells a full disk from a failing one.
package full

import (
	"errors"
	"syscall"
)

// Disk reports whether an error is for want of blocks, inodes or quota.
func Disk(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }
