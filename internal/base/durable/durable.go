// Package durable syncs what others have written.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
)

// Folder syncs a folder and the files that lie directly in it. They may just have been copied there,
// and a power cut would then take them, with all that has since been saved on top of them.
func Folder(dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	var syncs errgroup.Group
	syncs.SetLimit(64) // a disk takes these as one
	syncs.Go(func() error { return sync(dir) })
	for _, e := range entries {
		if e.Type().IsRegular() {
			syncs.Go(func() error { return sync(filepath.Join(dir, e.Name())) })
		}
	}
	return syncs.Wait()
}

func sync(path string) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) { // nothing rests on it
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
