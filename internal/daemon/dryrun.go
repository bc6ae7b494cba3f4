package daemon

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
)

// dryRuns keeps the admin server's note in the data folder.
type dryRuns struct {
	folder *datadir.Folder
	mu     sync.Mutex
}

func (d *dryRuns) stat() error {
	_, err := os.Stat(filepath.Join(d.folder.Path(), datadir.LossesShownFile))
	return err
}

func (d *dryRuns) None() bool { return errors.Is(d.stat(), fs.ErrNotExist) }

func (d *dryRuns) Note() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.stat() == nil {
		return nil
	}
	return d.folder.Write(datadir.LossesShownFile, nil)
}
