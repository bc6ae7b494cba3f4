package witness

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
)

// notePatience is how long a shard waits for its `up` to take a count, if it can do without.
const notePatience = 3 * askTimeout / 2

// note saves a count in the data folder of a machine whose `up` hangs, so that the shard's own machine
// misses none. The note is a file of the shard's own, since `up` may wake at any moment and write an older count to its.
func (d *disk) note(folder string, h History) error {
	name := datadir.NotePrefix + topology.ID(topology.Store, d.cfg.Number)
	if err := stamp.WriteFile(folder, name, seal(report{d.cfg.Number: h}, datadir.ProgressFile)); err != nil {
		return fmt.Errorf("its machine's `up` does not answer, and its data folder cannot be written: %w", err)
	}
	return nil
}

// notes returns what shards have noted in a data folder, by the path of each note, and why any cannot be read.
func notes(dir string) (found map[string]report, lost error) {
	found = map[string]report{}
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		if id, ok := strings.CutPrefix(e.Name(), datadir.NotePrefix); ok && topology.IsID(topology.Store, id) {
			path := filepath.Join(dir, e.Name())
			var err error
			if found[path], err = readReport(path); !errors.Is(err, fs.ErrNotExist) {
				lost = errors.Join(lost, err)
			}
		}
	}
	return found, lost
}

// takeNotes raises a report to what a data folder's notes say.
func (r report) takeNotes(found map[string]report) {
	for _, note := range found {
		for number, h := range note {
			if h.Count() > r[number].Count() {
				r[number] = h
			}
		}
	}
}

// readNotes has the mirror catch up with the counts that it slept through, and with its own shards' steps.
func (m *Mirror) readNotes() error {
	found, err := notes(m.cfg.Folder.Path())
	marks, lostMark := readMarks(m.cfg.Folder.Path())
	err = errors.Join(err, m.hearDeputy())
	m.mu.Lock()
	defer m.mu.Unlock()
	m.remembered.takeNotes(found)
	//guard:disk-is-judged-by-steps-that-its-shard-saved-at-home marks... => marks[:0]...
	m.remembered.takeMarks(marks...)
	return errors.Join(err, lostMark)
}

// dropNotes removes the notes that a saved report has gone beyond.
func dropNotes(dir string, saved report) {
	found, _ := notes(dir) // a damaged one stays
	for path, note := range found {
		if number, err := note.onlyShard(); err == nil && note[number].Count() < saved[number].Count() {
			os.Remove(path) // or else after the next save
		}
	}
}
