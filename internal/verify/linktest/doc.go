// Package linktest cuts real connections for tests, with no privileges. It needs Linux.
package linktest
