//go:build race

package sim

// A run is one goroutine, so the race detector has little to find at ten times the cost.
const defaultSeeds = 320

// `make test` runs them all without the race detector.
const deafSeeds = 5
