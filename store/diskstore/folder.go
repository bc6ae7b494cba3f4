package diskstore

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ferrybook/mayfly/internal/base/named"
)

// A folder is all that the store asks of a file system. Tests give it one that loses power.
type folder interface {
	list() ([]string, error)
	open(name string) (file, error)
	// create makes an empty file, in place of any with that name.
	create(name string) (file, error)
	rename(from, to string) error
	remove(name string) error
	// sync makes the changes of names durable.
	sync() error
	// free returns the bytes of room on the disk.
	free() int64
	// whole returns the disk's size.
	whole() int64
	close() error
}

type file interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Truncate(size int64) error
	// allocate takes room on the disk for an empty file.
	allocate(size int64) error
	// punch gives the room of a part back to the disk. It then reads as zeros.
	punch(offset, size int64) error
	size() (int64, error)
	// sync makes the file's bytes and its size durable.
	sync() error
	// readCached is ReadAt, but fails at once if the system would have to ask the disk.
	readCached(p []byte, offset int64) (int, error)
	// uncache and prefetch are hints to the system's cache. A size of 0 means to the end.
	uncache(offset, size int64)
	prefetch(offset, size int64)
	// earmark is a hint that an empty file will grow to a size. It takes the room, and leaves the size.
	earmark(size int64)
}

// A fileID names a log file if it is even, and a blob file if it is odd. Each kind is
// numbered upwards, in steps of two. Zero is the checkpoint.
type fileID uint32

const (
	checkpointID fileID = 0
	firstBlob    fileID = 1
	firstLog     fileID = 2

	checkpointName = "CHECKPOINT"
	newCheckpoint  = checkpointName + ".new"
)

func (id fileID) isBlob() bool { return id%2 == 1 }
func (id fileID) next() fileID { return id + 2 }

func (id fileID) String() string {
	switch {
	case id == checkpointID:
		return checkpointName
	case id.isBlob():
		return fmt.Sprintf("%010d.blob", uint32(id))
	}
	return fmt.Sprintf("%010d.log", uint32(id))
}

// parseName returns the ID of a log file or a blob file.
func parseName(name string) (_ fileID, ok bool) {
	number, _, _ := strings.Cut(name, ".")
	n, err := strconv.ParseUint(number, 10, 32)
	return fileID(n), err == nil && fileID(n).String() == name
}

// An osFolder is a real folder, which is locked. A volume can be mounted over it while the
// store runs. So files are named from the folder that was opened, and not by their paths,
// which would wreck the store on that volume.
type osFolder struct {
	root *os.Root
	self *os.File
	// inUse is set once the store has been opened. From then on there must be a checkpoint.
	inUse atomic.Bool
}

func openFolder(dir string) (*osFolder, error) {
	if err := makeFolder(dir, syncFolder); err != nil {
		return nil, err
	}
	f, err := lockFolder(dir)
	if err != nil {
		return nil, err
	}
	if _, err := f.finishSettingAside(); err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

func lockFolder(dir string) (*osFolder, error) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	self, err := root.Open(".")
	if err != nil {
		root.Close()
		return nil, err
	}
	if err := syscall.Flock(int(self.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		self.Close()
		root.Close()
		return nil, fmt.Errorf("cannot lock %s; is another process using it? (%w)", dir, err)
	}
	return &osFolder{root: root, self: self}, nil
}

// makeFolder creates dir, and syncs the folders above it: an fsync saves nothing
// in a folder whose own name is lost with the power.
func makeFolder(dir string, sync func(dir string) error) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for above := filepath.Dir(dir); above != dir; dir, above = above, filepath.Dir(above) {
		// A folder that we may not read, or on a read-only file system, is not of our making.
		err := sync(above)
		if err != nil && !errors.Is(err, os.ErrPermission) && !errors.Is(err, syscall.EINVAL) {
			return err
		}
	}
	return nil
}

func syncFolder(dir string) error { return syncOpened(os.Open(dir)) }

func syncOpened(f *os.File, err error) error {
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

func (f *osFolder) list() ([]string, error) {
	dir, err := f.root.Open(".")
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	return dir.Readdirnames(0)
}

func (f *osFolder) open(name string) (file, error) { return f.openFile(name, os.O_RDWR) }

func (f *osFolder) create(name string) (file, error) {
	if f.emptied() {
		return nil, errEmptied // or a few new files would pass for a damaged store
	}
	return f.openFile(name, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
}

func (f *osFolder) openFile(name string, flags int) (file, error) {
	opened, err := f.root.OpenFile(name, flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{opened, f, name}, nil
}

func (f *osFolder) rename(from, to string) error { return f.root.Rename(from, to) }
func (f *osFolder) remove(name string) error     { return f.root.Remove(name) }

//guard:disk-real-folder-is-synced return f.self.Sync() => return nil
func (f *osFolder) sync() error { return f.self.Sync() }

// measure takes a disk that does not say for one that has room.
func (f *osFolder) measure() (free, whole int64) {
	var disk syscall.Statfs_t
	if syscall.Fstatfs(int(f.self.Fd()), &disk) != nil || disk.Blocks == 0 {
		return math.MaxInt64, math.MaxInt64
	}
	return int64(disk.Bavail) * int64(disk.Bsize), int64(disk.Blocks) * int64(disk.Bsize)
}

func (f *osFolder) free() int64 {
	free, _ := f.measure()
	return free
}

func (f *osFolder) whole() int64 {
	_, whole := f.measure()
	return whole
}

func (f *osFolder) device() uint64 {
	var info syscall.Stat_t
	syscall.Fstat(int(f.self.Fd()), &info) // or else it is taken to share a disk with others that do not say
	return uint64(info.Dev)
}

func (f *osFolder) close() error {
	// Closing alone would leave the lock with a child process that has not yet run its program.
	err := syscall.Flock(int(f.self.Fd()), syscall.LOCK_UN)
	return errors.Join(err, f.self.Close(), f.root.Close())
}

// replaced reports whether the folder's name no longer leads to it.
func (f *osFolder) replaced() bool {
	there, err := os.Stat(f.root.Name())
	if err != nil {
		return true
	}
	own, err := f.self.Stat()
	return err != nil || !os.SameFile(there, own)
}

// emptied reports whether someone has deleted the store's files. Those that are open would go
// on taking writes, and lose them.
func (f *osFolder) emptied() bool {
	_, err := f.root.Stat(checkpointName)
	return f.inUse.Load() && errors.Is(err, os.ErrNotExist)
}

var (
	errReplaced = errors.New("another folder has taken the store's place")
	errUncached = errors.New("the bytes are not in the system's cache")
	errEmptied  = errors.New("the store's files have been deleted")
)

// watch stops the store when its folder has been replaced or emptied. It looks twice, so that
// a new store is not made between someone's rm and their mv.
func (s *Store) watch(f *osFolder) {
	for missed := false; s.rest(500 * time.Millisecond); {
		var err error
		if f.replaced() {
			err = errReplaced
		} else if f.emptied() {
			err = errEmptied
		}
		if err != nil && missed {
			s.fail(err)
		}
		missed = err != nil
	}
}

type osFile struct {
	*os.File
	folder *osFolder
	name   string
}

// sync fails for a file that someone has deleted, moved or replaced. It would take writes, and lose them.
func (f osFile) sync() error {
	if err := f.syncData(); err != nil {
		return err
	}
	same, err := named.In(f.folder.self, f.name, f.File)
	//guard:file-with-no-name-confirms-no-write err == nil && !same => same && !same
	if errors.Is(err, os.ErrNotExist) || err == nil && !same {
		return fmt.Errorf("%w: %s", errEmptied, f.Name())
	}
	return err
}

func (f osFile) size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
