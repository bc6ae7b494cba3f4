package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
)

// fileSystem is the vault of this machine's folders. A backup is taken in the series' folder taking, and
// is given its name once it is whole. The locks are on files, since NFS keeps that of a folder to one client.
type fileSystem struct{}

const takingDir = "taking"

func local(path string) place { return place{fileSystem{}, path} }

func (f fileSystem) session(context.Context, func(error)) vault { return f }

func (fileSystem) describe(path string) string { return path }
func (fileSystem) address(path string) string  { return path }

func (fileSystem) exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func (fileSystem) open(path string) (io.ReadCloser, error) { return os.Open(path) }

func (fileSystem) create(path string, write func(io.Writer) error) error {
	os.Mkdir(filepath.Dir(path), 0o700) // if it is missing
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	return errors.Join(write(&syncingWriter{file: file}), file.Sync())
}

func (fileSystem) put(path string, content []byte) error {
	return stamp.WriteFile(filepath.Dir(path), filepath.Base(path), content)
}

func (fileSystem) remove(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (fileSystem) size(dir string) (n int64) {
	entries, _ := os.ReadDir(dir) // it may just have been pruned
	for _, e := range entries {
		if info, err := e.Info(); err == nil {
			n += info.Size()
		}
	}
	return n
}

func (fileSystem) lockEmpty(dir string) (unlock func(), _ error) {
	locked, err := lockIf(dir, checkEmpty)
	if err != nil {
		return nil, err
	}
	return func() { locked.Unlock() }, nil
}

func (f fileSystem) makeSeries(series string) error {
	unlock, err := f.lockEmpty(series)
	if err != nil {
		return err
	}
	defer unlock()
	return os.WriteFile(filepath.Join(series, seriesFile), nil, 0o600)
}

func (fileSystem) seriesAround(dir string) (real, series string) {
	real, err := filepath.EvalSymlinks(dir)
	if err != nil {
		return "", "" // readManifest reports it
	}
	return real, filepath.Join(real, "..")
}

// lock makes the lock's file if need be.
func (fileSystem) lock(ctx context.Context, series, name string, how int) (unlock func(), _ error) {
	path, access := filepath.Join(series, name), os.O_RDONLY
	if how&syscall.LOCK_EX != 0 {
		access = os.O_RDWR // as NFS demands
	}
	file, err := os.OpenFile(path, access|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		if _, missing := os.Stat(path); errors.Is(missing, fs.ErrNotExist) {
			err = fmt.Errorf("%w: %w", errReadOnly, err)
		}
		return nil, err
	}
	var folder syscall.Stat_t
	if os.Geteuid() == 0 && syscall.Stat(series, &folder) == nil {
		file.Chown(int(folder.Uid), int(folder.Gid)) // or a check by root would lock the series' owner out
	}
	for {
		if err = syscall.Flock(int(file.Fd()), how&^lockAlongside|syscall.LOCK_NB); err == nil {
			return func() { file.Close() }, nil
		}
		if err != syscall.EWOULDBLOCK || how&syscall.LOCK_NB != 0 || !clock.Sleep(ctx, lockPoll) {
			file.Close()
			return nil, fmt.Errorf("%s is in use by another `mayfly`, or cannot be locked: %w", path, err)
		}
	}
}

// survey returns the names in a series, and the index that it has if it was copied from a bucket. That
// is never changed here, and stays true: later names are higher than its last, and no backup is being taken there.
func (fileSystem) survey(series string) (names []string, x index, _ error) {
	entries, err := os.ReadDir(series)
	for _, e := range entries {
		names = append(names, e.Name())
	}
	path := filepath.Join(series, seriesFile)
	if found, missing := os.Stat(path); err != nil || missing != nil || found.Size() == 0 { // on SMB, a file that is locked cannot be read
		return names, x, err
	}
	file, err := os.ReadFile(path)
	if err == nil {
		x, err = decodeIndex(file)
	}
	if err != nil {
		return nil, x, fmt.Errorf("%s: %w", path, err)
	}
	x.Taking = ""
	return names, x, nil
}

func (f fileSystem) published(series string) ([]string, error) {
	names, x, err := f.survey(series)
	return slices.DeleteFunc(names, x.isLitter), err
}

func (f fileSystem) stage(series string, name func(last string) string) (work string, discard func(), _ error) {
	names, x, err := f.survey(series)
	if err != nil {
		return "", nil, err
	}
	//guard:series-in-a-folder-goes-on-after-its-buckets-last-name x.Last => x.Taking
	name(max(lastBackup(names), x.Last))
	work = filepath.Join(series, takingDir)
	return work, func() { os.RemoveAll(work) }, makeAfresh(work)
}

func (fileSystem) publish(series, name string) error {
	return rename(filepath.Join(series, takingDir), filepath.Join(series, name))
}

func (f fileSystem) scratch(series string) (work string, clear func() error, _ error) {
	names, x, err := f.survey(series)
	for _, name := range names {
		if x.isLitter(name) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(series, name)))
		}
	}
	work = filepath.Join(series, pruningDir)
	return work, func() error { return os.RemoveAll(work) }, errors.Join(err, makeAfresh(work))
}

func (fileSystem) replace(_, from, to string) error { return rename(from, to) }

func (fileSystem) withdraw(series string, names []string) (int, error) {
	for i, name := range names {
		if err := rename(filepath.Join(series, name), filepath.Join(series, pruningDir, name)); err != nil {
			return i, err
		}
	}
	return len(names), nil
}

func makeAfresh(dir string) error { return errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)) }

// rename is os.Rename, and syncs both folders.
func rename(from, to string) error {
	err := os.Rename(from, to)
	for _, path := range []string{to, from} {
		var dir *os.File
		if err == nil {
			dir, err = os.Open(filepath.Dir(path))
		}
		if err == nil {
			err = errors.Join(dir.Sync(), dir.Close())
		}
	}
	return err
}

// A syncingWriter never leaves much for the disk to do at once. The shards may share
// that disk, and their own syncs would wait.
type syncingWriter struct {
	file     *os.File
	unsynced int
}

func (w *syncingWriter) Write(p []byte) (int, error) {
	const syncEvery = 1 << 20
	n, err := w.file.Write(p)
	w.unsynced += n
	if err != nil || w.unsynced < syncEvery {
		return n, err
	}
	w.unsynced = 0
	return n, w.file.Sync()
}
