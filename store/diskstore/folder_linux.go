package diskstore

import (
	"os"

	"golang.org/x/sys/unix"
)

func (f osFile) syncData() error {
	for {
		//guard:disk-real-file-is-synced error(nil)
		err := unix.Fdatasync(int(f.Fd()))
		if err == nil {
			return nil
		}
		if err != unix.EINTR {
			return &os.PathError{Op: "sync", Path: f.Name(), Err: err}
		}
	}
}

func (f osFile) readCached(p []byte, offset int64) (int, error) {
	if n, _ := unix.Preadv2(int(f.Fd()), [][]byte{p}, offset, unix.RWF_NOWAIT); n < len(p) {
		return 0, errUncached
	}
	return len(p), nil
}

func (f osFile) allocate(size int64) error { return unix.Fallocate(int(f.Fd()), 0, 0, size) }

func (f osFile) punch(offset, size int64) error {
	return unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, size)
}

func (f osFile) uncache(offset, size int64) {
	unix.Fadvise(int(f.Fd()), offset, size, unix.FADV_DONTNEED)
}

func (f osFile) prefetch(offset, size int64) {
	unix.Fadvise(int(f.Fd()), offset, size, unix.FADV_WILLNEED)
}

func (f osFile) earmark(size int64) { unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, size) }
