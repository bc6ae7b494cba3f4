//go:build !race

package gateway

const worldSeeds = 3
