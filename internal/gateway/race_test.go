//go:build race

package gateway

// A world is one goroutine, so the race detector has little to find at ten times the cost.
const worldSeeds = 1
