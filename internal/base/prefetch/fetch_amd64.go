package prefetch

//go:noescape
func fetch(spans []uint64)
