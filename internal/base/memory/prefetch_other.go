//go:build !amd64

package memory

import "unsafe"

// The gain has been measured only on amd64.
func prefetch(unsafe.Pointer, uintptr) {}
