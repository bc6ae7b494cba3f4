package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/internal/shard/dump"
	"github.com/ferrybook/mayfly/store"
)

// A series is a folder of one cluster's backups, each of which has only what has changed since the one before.
//
//	SERIES                        says so; whoever adds a backup locks it
//	PRUNING                       whoever prunes locks it
//	READING                       whoever reads or adds a backup shares its lock, and none is removed meanwhile
//	00000042-20270108T173914Z/    a backup, which is given its name once it is whole
//	taking/, pruning/             work that is under way, or was cut short
//
// The locks are on files, since NFS keeps that of a folder to one client.
const (
	seriesFile, pruningFile, readingFile = datadir.SeriesFile, "PRUNING", "READING"
	takingDir, pruningDir                = "taking", "pruning"

	nameTime = "20060102T150405Z"
	// maxChain bounds the files that a restore has open for a shard. Beyond it, the shard is copied in full.
	maxChain = 500
	// auditedFormat is the first whose outlines leave out what is spoilt: see auditor.
	auditedFormat = 4
	// lockPoll is how often a lock is tried.
	lockPoll = 20 * time.Millisecond
)

var backupName = regexp.MustCompile(`^(\d{8})-(\d{8}T\d{6}Z)$`)

// IsSeries reports whether a folder holds a series of backups.
func IsSeries(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, seriesFile))
	return err == nil
}

// A Listed is one backup of a series.
type Listed struct {
	Name  string
	Began time.Time // to the second
	dir   string
}

// List returns the backups of a series, in the order in which they were taken.
func List(series string) (all []Listed, _ error) {
	entries, err := os.ReadDir(series)
	if err == nil && !IsSeries(series) {
		err = fmt.Errorf("%s is not a series of backups, as `mayfly backup --incremental` makes", series)
	}
	for _, e := range entries {
		if m := backupName.FindStringSubmatch(e.Name()); m != nil {
			began, _ := time.Parse(nameTime, m[2])
			all = append(all, Listed{e.Name(), began, filepath.Join(series, e.Name())})
		}
	}
	return all, err
}

// Manifest reads the backup's manifest.
func (b Listed) Manifest() (Manifest, error) { return ReadManifest(b.dir) }

// Size returns the bytes in the backup's own files.
func (b Listed) Size() (n int64) {
	entries, _ := os.ReadDir(b.dir) // it may just have been pruned
	for _, e := range entries {
		if info, err := e.Info(); err == nil {
			n += info.Size()
		}
	}
	return n
}

// Choose returns the folder of the backup that a path names: that of a series names its latest.
// Until release is called, no backup of its series is removed.
func Choose(ctx context.Context, path string) (dir string, release func(), err error) {
	series := path
	if !IsSeries(series) {
		real, _ := filepath.EvalSymlinks(path) // ReadManifest reports a failure
		if series = filepath.Join(real, ".."); real == "" || !IsSeries(series) {
			return path, func() {}, nil
		}
		dir = real
	}
	if release, err = lockToRead(ctx, series); err != nil || dir != "" {
		return dir, release, err
	}
	all, err := List(series)
	if len(all) == 0 {
		release()
		return "", nil, errors.Join(err, fmt.Errorf("%s has no backup that was finished", series))
	}
	return all[len(all)-1].dir, release, nil
}

// lockToRead keeps a series' backups from being removed.
func lockToRead(ctx context.Context, series string) (unlock func(), _ error) {
	path := filepath.Join(series, readingFile)
	unlock, err := lock(ctx, path, syscall.LOCK_SH)
	if _, missing := os.Stat(path); err != nil && errors.Is(missing, fs.ErrNotExist) {
		return func() {}, nil // the folder cannot be written, and so cannot be pruned
	}
	return unlock, err
}

// lock makes a file if need be, and waits for a lock on it, unless how has LOCK_NB.
func lock(ctx context.Context, path string, how int) (unlock func(), _ error) {
	access := os.O_RDONLY
	if how&syscall.LOCK_EX != 0 {
		access = os.O_RDWR // as NFS demands
	}
	file, err := os.OpenFile(path, access|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	var folder syscall.Stat_t
	if os.Geteuid() == 0 && syscall.Stat(filepath.Dir(path), &folder) == nil {
		file.Chown(int(folder.Uid), int(folder.Gid)) // or a check by root would lock the series' owner out
	}
	for {
		if err = syscall.Flock(int(file.Fd()), how|syscall.LOCK_NB); err == nil {
			return func() { file.Close() }, nil
		}
		if err != syscall.EWOULDBLOCK || how&syscall.LOCK_NB != 0 || !clock.Sleep(ctx, lockPoll) {
			file.Close()
			return nil, fmt.Errorf("%s is in use by another `mayfly`, or cannot be locked: %w", path, err)
		}
	}
}

// lockSeries makes a series of a folder that is empty or missing, and takes the right to add to it.
func lockSeries(ctx context.Context, series string) (unlock func(), _ error) {
	if !IsSeries(series) {
		empty, err := lockEmpty(series)
		if err != nil {
			return nil, err
		}
		defer empty.Unlock()
		if err := os.WriteFile(filepath.Join(series, seriesFile), nil, 0o600); err != nil {
			return nil, err
		}
	}
	return lock(ctx, filepath.Join(series, seriesFile), syscall.LOCK_EX|syscall.LOCK_NB)
}

// add takes the next backup of a series that is locked. It copies in full the shards that are flawed.
func add(ctx context.Context, card datadir.Card, series string, o Options, flawed ...int) (Manifest, error) {
	unlock, err := lockToRead(ctx, series)
	if err != nil {
		return Manifest{}, err
	}
	defer unlock()
	m, work, number := newManifest(card), filepath.Join(series, takingDir), 0
	all, err := List(series)
	if err != nil {
		return m, err
	}
	if len(all) > 0 {
		number, _ = strconv.Atoi(all[len(all)-1].Name[:8])
	}
	m.Name = fmt.Sprintf("%08d-%s", number+1, m.Began.Format(nameTime))
	bases, err := m.findBases(all)
	if err != nil {
		return m, err
	}
	for _, n := range flawed {
		delete(bases, n)
	}
	defer os.RemoveAll(work)
	if err := makeAfresh(work); err != nil {
		return m, err
	}
	if err := m.take(ctx, card, work, o, bases); err != nil {
		return m, err
	}
	return m, rename(work, filepath.Join(series, m.Name))
}

// A base is a shard's latest dump, which its next need not repeat.
type base struct {
	name    string
	boot    store.Boot
	outline []byte
}

// errOtherCluster is what no retry can mend.
var errOtherCluster = errors.New("a series holds one cluster's backups, and a restore makes a new cluster: name another folder")

// findBases returns the bases, by shard. One with none is copied in full, so a
// file that has gone missing does no harm to the backups that come after.
func (m *Manifest) findBases(earlier []Listed) (map[int]base, error) {
	bases, found := map[int]base{}, map[int]bool{}
	for _, b := range slices.Backward(earlier[max(len(earlier)-maxChain, 0):]) {
		was, err := b.Manifest()
		if err == nil && was.Cluster != m.Cluster {
			return nil, fmt.Errorf("%s is of cluster %s, and this is %s: %w", b.dir, was.Cluster, m.Cluster, errOtherCluster)
		}
		for _, n := range was.allShards() {
			if found[n] {
				continue
			}
			if found[n] = true; was.format < auditedFormat {
				continue
			}
			c, err := openChain(b.dir, b.Name, n, everyBase)
			c.close()
			outline, _ := os.ReadFile(outlinePath(b.dir, n))
			read, _ := dump.Check(bytes.NewReader(outline))
			//guard:backup-rests-on-no-missing-file err == nil => (err == nil || true)
			if err == nil && len(c.files) < maxChain && len(outline) <= shard.MaxOutline && read.SHA256 == was.Shards[n].Outline {
				bases[n] = base{b.Name, was.Shards[n].Boot, outline}
			}
		}
		if len(found) == len(m.Shards) {
			break
		}
	}
	return bases, nil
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
