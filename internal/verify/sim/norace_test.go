//go:build !race

package sim

// Half are storms, and half have a nemesis.
const defaultSeeds = 4000

const deafSeeds = 3000
