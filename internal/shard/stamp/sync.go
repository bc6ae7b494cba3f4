package stamp

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/errgroup"
)

// SyncFolder makes a folder and its files durable, since they may have just been copied there. It
// fails only if the disk does. Whoever needs a file that is missing or cannot be opened says so.
func SyncFolder(dir string) error {
	entries, _ := os.ReadDir(dir)
	if len(entries) == 0 {
		return nil
	}
	paths := []string{dir, filepath.Dir(dir)}
	for _, e := range entries {
		if e.Type().IsRegular() {
			paths = append(paths, filepath.Join(dir, e.Name()))
		}
	}
	var syncs errgroup.Group
	syncs.SetLimit(32) // those share the disk's flushes
	for _, path := range paths {
		syncs.Go(func() error {
			file, err := os.Open(path)
			if err != nil {
				return nil
			}
			defer file.Close()
			if err := file.Sync(); errors.Is(err, syscall.EIO) {
				return err
			}
			return nil
		})
	}
	return syncs.Wait()
}
