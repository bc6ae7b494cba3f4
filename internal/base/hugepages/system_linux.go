package hugepages

import "golang.org/x/sys/unix"

// Both are only advice, which a kernel may not know.

func advise(b []byte) Range {
	_ = unix.Madvise(b, unix.MADV_HUGEPAGE)
	return rangeOf(b)
}

// populate goes a page at a time, since the process can map nothing meanwhile.
func populate(start uintptr, bytes int) {
	const page = 2 << 20
	for done := 0; done < bytes; done += page {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, start+uintptr(done), uintptr(min(page, bytes-done)), unix.MADV_POPULATE_WRITE)
	}
}
