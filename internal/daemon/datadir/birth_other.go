//go:build !linux

package datadir

// BirthOf tells no folders apart where no cluster can run.
func BirthOf(string) string { return "" }

func isMountPoint(string) bool { return false }
