package witness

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
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
)

// This file keeps what a mirror remembers in its data folder.

// saveTimeout is how long a save may hang before the machine stops counting as a witness.
const saveTimeout = 10 * time.Second

// Recall returns the histories that a data folder remembers, by shard. It fails if the folder has lost any
// to damage: a witness that had forgotten would vouch for old disks.
func Recall(dir string) (map[int]History, error) {
	copied := readLandmark(dir)   // before the files that it copies, which may be saved meanwhile
	found, lostNote := notes(dir) // next, since a note goes once the file has what it says
	histories, err := readReport(filepath.Join(dir, datadir.ProgressFile))
	if spare, lost := readReport(filepath.Join(dir, datadir.SpareProgressFile)); err != nil && !errors.Is(lost, fs.ErrNotExist) {
		slog.Warn("the data folder's note of how far the shards have come cannot be read, so its spare copy is tried", "err", err)
		histories, err = spare, lost
	} else if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	marks, lostMark := readMarks(dir)
	runs, lostRuns := readDeputys(dir)
	//guard:damaged-witness-is-silent false
	if err = errors.Join(err, lostNote, lostMark, lostRuns); err != nil {
		return nil, fmt.Errorf("the data folder has forgotten how far the shards have come, so it could not tell an old disk: see docs/reference/startup-errors.md: %w", err)
	}
	//guard:shard-whose-up-hangs-notes-its-counts skip
	histories.takeNotes(found)
	//guard:witness-that-restarts-recalls-steps marks... => marks[:0]...
	histories.takeMarks(marks...)
	//guard:folder-remembers-what-its-deputy-witnessed runs => report{-1: runs[-1]}
	histories.takeRuns(runs)
	//guard:machine-remembers-what-its-reverted-folder-does-not skip
	histories.takeLandmark(copied)
	return histories, nil
}

func readReport(path string) (report, error) {
	histories := report{}
	sealed, err := os.ReadFile(path)
	if err != nil {
		return histories, err
	}
	if err := unseal(sealed, datadir.ProgressFile, &histories); err != nil {
		return report{}, fmt.Errorf("%s: %w", path, err)
	}
	return histories, nil
}

// write replaces both copies of a report. A spare that cannot be written is removed, so it is never the older.
func (m *Mirror) write(r report) error {
	folder, sealed := m.cfg.Folder, seal(r, datadir.ProgressFile)
	write := func(name string) error {
		err := folder.Write(name, sealed)
		//guard:witness-remembers-on-full-disk false
		if full.Disk(err) {
			// Logs fill every machine's disk on the same day, and all the witnesses would stand still.
			err = folder.Overwrite(name, sealed)
		}
		return err
	}
	defer m.copyReport(sealed)
	if write(datadir.SpareProgressFile) != nil {
		if err := os.RemoveAll(filepath.Join(folder.Path(), datadir.SpareProgressFile)); err != nil {
			return err
		}
	}
	return write(datadir.ProgressFile)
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
	err := errors.Join(m.write(all), m.hearDeputy()) // in that order: see deputy.save
	m.copyHeard()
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

// remember is hear for a caller that relies on it. A new run or record is saved before it returns, and it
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
	//guard:count-that-lists-record-is-saved-at-once r.listsMore(saved) => false
	case r.beginsARun(saved), r.listsMore(saved):
		err = m.Save()
	}
	if err != nil {
		return fmt.Errorf("its data folder cannot be written: %w", err)
	}
	return nil
}

// folderTrouble returns the error with which a count would be refused.
func (m *Mirror) folderTrouble() error { return m.remember(nil) }

// beginsARun reports whether r has a new run that is not yet saved. A save may take longer than
// its caller waits, so the caller's next try must not need another.
func (r report) beginsARun(saved report) bool {
	for number, h := range r {
		if len(h) > 0 && saved[number].index(h.last().Boot) < 0 {
			return true
		}
	}
	return false
}

// listsMore reports whether a stand-in has come to hold records since it was last saved.
func (r report) listsMore(saved report) bool {
	for number, h := range r {
		if was, _ := saved[number].find(h.last().Boot); len(h) > 1 && was.Partial && (!h.last().Partial || len(was.Holds) < len(h.last().Holds)) {
			return true
		}
	}
	return false
}
