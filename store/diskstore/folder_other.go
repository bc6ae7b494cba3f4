//go:build !linux

package diskstore

func (f osFile) sync() error       { return f.Sync() }
func (osFile) uncache(_, _ int64)  {}
func (osFile) prefetch(_, _ int64) {}
