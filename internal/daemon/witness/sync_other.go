//go:build !linux

package witness

import "os"

func syncData(f *os.File) error { return f.Sync() }
