package heap

import (
	"os"
	"runtime"
	"syscall"
)

// Huge asks the kernel to back the next so many bytes of heap with huge pages. It
// takes no memory by itself.
func Huge(bytes int) {
	if os.Getenv("TRIAL_HUGE") == "0" {
		return
	}
	// The advice belongs to the addresses, and the runtime hands those out again.
	_ = syscall.Madvise(make([]byte, bytes), syscall.MADV_HUGEPAGE) // it is only advice
	runtime.GC()
}
