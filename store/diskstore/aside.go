package diskstore

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// A damaged store is set aside in a folder within its own, which may be a whole volume.
const (
	asidePrefix = "damaged-"
	asideTime   = "20060102T150405.000Z"
	// movingAside is that folder until all the files are in it. Half a store must
	// never be opened, so whoever finds it finishes the move.
	movingAside = "setting-aside"
)

// SetAside moves a closed store's files out of its way, and returns where they are.
// The next Open finds no store, and makes an empty one.
func SetAside(dir string) (string, error) {
	f, err := lockFolder(dir)
	if err != nil {
		return "", err
	}
	defer f.close()
	if err := errors.Join(f.root.MkdirAll(movingAside, 0o700), f.sync()); err != nil {
		return "", err
	}
	aside, err := f.finishSettingAside()
	return filepath.Join(dir, aside), err
}

func (f *osFolder) finishSettingAside() (aside string, _ error) {
	if _, err := f.root.Stat(movingAside); errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	names, err := f.list()
	if err != nil {
		return "", err
	}
	for _, name := range names {
		if _, ours := parseName(name); !ours && name != checkpointName && name != newCheckpoint {
			continue
		}
		if err := f.rename(name, filepath.Join(movingAside, name)); err != nil {
			return "", err
		}
	}
	if err := errors.Join(syncOpened(f.root.Open(movingAside)), f.sync()); err != nil {
		return "", err
	}
	aside = asidePrefix + time.Now().UTC().Format(asideTime)
	if err := f.rename(movingAside, aside); err != nil {
		return "", err
	}
	return aside, f.sync()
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
