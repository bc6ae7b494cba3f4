//go:build !linux

package diskstore

import "os"

func (f osFile) syncData() error   { return f.Sync() }
func (osFile) uncache(_, _ int64)  {}
func (osFile) prefetch(_, _ int64) {}

func (f osFile) isAtItsName() (bool, error) {
	own, err := f.Stat()
	if err != nil {
		return false, err
	}
	named, err := f.folder.root.Stat(f.name)
	return err == nil && os.SameFile(named, own), err
}

func (osFile) readCached([]byte, int64) (int, error) { return 0, errUncached }

func (f osFile) allocate(size int64) error {
	_, err := f.WriteAt(make([]byte, size), 0)
	return err
}
