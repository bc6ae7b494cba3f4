//go:build !race

package sim

// Half are storms, and half have a nemesis.
const defaultSeeds = 4000
