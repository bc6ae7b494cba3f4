//go:build !linux

package lan

func setMinRetransmit(uintptr) {}
