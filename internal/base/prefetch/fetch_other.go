//go:build !amd64

package prefetch

// The gain has been measured only on amd64.
func fetch([]uint64) {}
