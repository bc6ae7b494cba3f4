package progress

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"time"

	"github.com/ferrybook/mayfly/internal/base/full"
	"github.com/ferrybook/mayfly/internal/cluster/datadir"
)

// This file keeps what a mirror remembers in its data folder.

// saveTimeout is how long a save may hang before the machine stops counting as a witness.
const saveTimeout = 10 * time.Second

// Recall returns the histories that a data folder remembers, by shard.
func Recall(dir string) map[int]History {
	found := notes(dir) // first, since a note goes once the file has what it says
	histories := readReport(filepath.Join(dir, datadir.ProgressFile))
	//guard:shard-whose-up-hangs-notes-its-counts skip
	histories.takeNotes(found)
	return histories
}

func readReport(path string) report {
	histories := report{}
	sealed, err := os.ReadFile(path)
	if err == nil {
		err = unseal(sealed, datadir.ProgressFile, &histories)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Error("the data folder has forgotten how far the shards have come", "err", err)
	}
	return histories
}

// Save returns nil once all that the mirror has been told is on its disk.
func (m *Mirror) Save() error {
	m.saving.Lock()
	defer m.saving.Unlock()
	m.mu.Lock()
	all, unsaved, hasShards := maps.Clone(m.remembered), m.unsaved, len(m.own) > 0
	if m.unsaved = false; unsaved {
		m.saveBegan = time.Now()
	}
	m.mu.Unlock()
	if !unsaved {
		return nil
	}
	sealed := seal(all, datadir.ProgressFile)
	err := m.cfg.Folder.Write(datadir.ProgressFile, sealed)
	//guard:witness-remembers-on-full-disk false
	if full.Disk(err) {
		// Logs fill every machine's disk on the same day, and all the witnesses would stand still.
		err = m.cfg.Folder.Overwrite(datadir.ProgressFile, sealed)
	}
	if err == nil && hasShards {
		dropNotes(m.cfg.Folder.Path(), all)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.unsaved, m.unsavable, m.saveBegan = m.unsaved || err != nil, err, time.Time{}
	if err == nil {
		m.saved = all
	}
	return err
}

// remember is hear for a caller that relies on it. A new run is saved before it returns, and it
// fails for as long as saving fails or hangs.
func (m *Mirror) remember(r report) error {
	if err := m.hear(r); err != nil {
		return err
	}
	m.mu.Lock()
	//guard:witness-that-cannot-save-keeps-no-lease m.unsavable => error(nil)
	err, saved, began := m.unsavable, m.saved, m.saveBegan
	m.mu.Unlock()
	switch {
	//guard:witness-whose-disk-hangs-keeps-no-lease false
	case !began.IsZero() && time.Since(began) > saveTimeout:
		err = errors.New("its disk hangs")
	case r.beginsARun(saved):
		err = m.Save()
	}
	if err != nil {
		return fmt.Errorf("its data folder cannot be written: %w", err)
	}
	return nil
}

// beginsARun reports whether r has a new run that is not yet saved. A save may take longer than
// its caller waits, so the caller's next try must not need another.
func (r report) beginsARun(saved report) bool {
	for number, h := range r {
		if len(h) > 0 && h.last().Count == 0 && saved[number].index(h.last().Boot) < 0 {
			return true
		}
	}
	return false
}
