//go:build !linux

package heap

// Huge does nothing on this system.
func Huge(bytes int) {}
