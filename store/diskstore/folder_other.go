//go:build !linux

package diskstore

import "errors"

func (f osFile) syncData() error   { return f.Sync() }
func (osFile) uncache(_, _ int64)  {}
func (osFile) prefetch(_, _ int64) {}
func (osFile) earmark(int64)       {}

func (osFile) punch(_, _ int64) error { return errors.ErrUnsupported }

func (osFile) readCached([]byte, int64) (int, error) { return 0, errUncached }

func (f osFile) allocate(size int64) error {
	_, err := f.WriteAt(make([]byte, size), 0)
	return err
}
