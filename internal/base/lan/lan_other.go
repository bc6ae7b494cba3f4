//go:build !linux

package lan

import "time"

func setMinRetransmit(uintptr) {}

func setUserTimeout(uintptr, time.Duration) {}

func setMostUnsent(uintptr, int) {}
