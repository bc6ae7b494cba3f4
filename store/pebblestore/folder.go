package pebblestore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A volume can be mounted over the folder of a store that is running. Pebble makes
// and deletes its files by name, and would wreck the store on that volume. So it is
// given a path that always leads to the folder that was opened, and the store stops
// once the folder's own name leads elsewhere.

var errReplaced = errors.New("pebblestore: another folder has taken the store's place")

// pin returns a path that leads to an open folder whatever becomes of its name, where
// the system has such paths, and the file system to use it with.
func pin(folder *os.File) (string, vfs.FS) {
	path := fmt.Sprint("/proc/self/fd/", folder.Fd())
	if !leadsTo(path, folder) {
		return folder.Name(), vfs.Default
	}
	return path, pinnedFS{vfs.Default, path}
}

// A pinnedFS finds the real parent of a pinned folder, which Pebble syncs.
type pinnedFS struct {
	vfs.FS
	path string
}

func (p pinnedFS) OpenDir(name string) (vfs.File, error) {
	if name == p.PathDir(p.path) {
		name = p.path + "/.."
	}
	return p.FS.OpenDir(name)
}

func leadsTo(path string, folder *os.File) bool {
	there, err := os.Stat(path)
	if err != nil {
		return false
	}
	own, err := folder.Stat()
	return err == nil && os.SameFile(there, own)
}

// watchFolder stops the store when its folder has been replaced. It looks twice, so
// that a new store is not made between someone's rm and their mv.
func (s *Store) watchFolder() {
	tick := time.NewTicker(500 * time.Millisecond)
	defer tick.Stop()
	for misses := 0; misses < 2; {
		select {
		case <-s.stopped:
			return
		case <-tick.C:
		}
		misses++
		if leadsTo(s.folder.Name(), s.folder) {
			misses = 0
		}
	}
	s.stop(errReplaced)
}

// A damaged store is set aside in a folder within its own, which may be a whole volume.
const (
	asidePrefix = "damaged-"
	asideTime   = "20060102T150405.000Z"
	// movingAside is that folder until all the files are in it. Half a store must
	// never be opened, so whoever finds it finishes the move.
	movingAside = "setting-aside"
)

var pebbleFile = regexp.MustCompile(`\.(sst|blob|log|dbtmp)$|^(MANIFEST-|OPTIONS-|marker\.|CURRENT$)`)

// SetAside moves a closed store's files out of its way, and returns where they are.
// The next Open finds no store, and makes an empty one.
func SetAside(dir string) (string, error) {
	lock, err := pebble.LockDirectory(dir, vfs.Default)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := errors.Join(os.MkdirAll(filepath.Join(dir, movingAside), 0o700), syncFolder(dir)); err != nil {
		return "", err
	}
	return finishSettingAside(dir)
}

func finishSettingAside(dir string) (string, error) {
	moving := filepath.Join(dir, movingAside)
	if _, err := os.Stat(moving); errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return "", err
	}
	for _, e := range entries {
		if !pebbleFile.MatchString(e.Name()) {
			continue
		}
		if err := os.Rename(filepath.Join(dir, e.Name()), filepath.Join(moving, e.Name())); err != nil {
			return "", err
		}
	}
	if err := errors.Join(syncFolder(moving), syncFolder(dir)); err != nil {
		return "", err
	}
	aside := filepath.Join(dir, asidePrefix+time.Now().UTC().Format(asideTime))
	if err := os.Rename(moving, aside); err != nil {
		return "", err
	}
	return aside, syncFolder(dir)
}

func syncFolder(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// A DamagedStore is one that has been set aside.
type DamagedStore struct {
	Path  string
	Since time.Time
	Bytes int64
}

// DamagedStores lists the stores that have been set aside in dir, the oldest first.
func DamagedStores(dir string) (stores []DamagedStore) {
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		when, ok := strings.CutPrefix(e.Name(), asidePrefix)
		since, err := time.Parse(asideTime, when)
		if !ok || err != nil {
			continue
		}
		found := DamagedStore{Path: filepath.Join(dir, e.Name()), Since: since}
		files, _ := os.ReadDir(found.Path)
		for _, f := range files {
			if info, err := f.Info(); err == nil {
				found.Bytes += info.Size()
			}
		}
		stores = append(stores, found)
	}
	return stores
}
