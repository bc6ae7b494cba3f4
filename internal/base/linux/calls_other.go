//go:build !linux

package linux

import (
	"os"
	"syscall"
)

const SocketCloseOnExec = 0

func Require() error                      { return ErrOnly }
func Tied(*int) *syscall.SysProcAttr      { return nil }
func Peek(int, int) (int, error)          { return 0, ErrOnly }
func MemoryFile(string) (*os.File, error) { return nil, ErrOnly }
func Seal(*os.File) error                 { return ErrOnly }
func Memory() (uint64, error)             { return 0, ErrOnly }
func IsTerminal(int) bool                 { return false }
