//go:build !linux

package hugepages

func advise(b []byte) Range { return rangeOf(b) }

func populate(uintptr, int) {}
