// Package linktest cuts real connections for tests, with nftables in a network namespace of the test's own.
// It needs Linux, nft, and either root or user namespaces.
package linktest
