//go:build !linux

package supervisor

import "syscall"

// DieWithThread has no effect here. A child still sees its standard input end.
func DieWithThread() *syscall.SysProcAttr { return &syscall.SysProcAttr{} }
