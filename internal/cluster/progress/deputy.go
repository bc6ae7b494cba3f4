package progress

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/ferrybook/mayfly/internal/cluster/datadir"
	"github.com/ferrybook/mayfly/internal/cluster/topology"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
)

// deputyPatience is how long a shard waits for its `up` to take a count, if it may do without.
const deputyPatience = 3 * askTimeout / 2

// A mandate lets a shard do its `up`'s part while that hangs. It is given only where the machine's own
// folder is witness enough, since there one process would otherwise stop most of a route's records.
type mandate struct {
	Self     string             `json:"self"`
	Folder   string             `json:"folder"`
	Machines []topology.Machine `json:"machines"`
}

// deputize does with a count all that `up` would have: it is saved in the data folder, and every
// other machine is told, and may refuse it. The note is a file of the shard's own, since `up` may
// wake at any moment and write an older count to its.
func (d *disk) deputize(ctx context.Context, h History) (receipt, error) {
	given, r := d.mandate, report{d.cfg.Number: h}
	if d.deputy == nil {
		t := topology.New(given.Machines)
		d.deputy = NewMirror(Config{Self: given.Self, Topology: func() topology.Topology { return t }, Control: d.up}, report{})
	}
	name := datadir.NotePrefix + topology.ID(topology.Store, d.cfg.Number)
	if err := stamp.WriteFile(given.Folder, name, seal(r, datadir.ProgressFile)); err != nil {
		return receipt{}, fmt.Errorf("its machine's `up` does not answer, and its data folder cannot be written: %w", err)
	}
	replies, err := d.deputy.tellOthers(ctx, r)
	return receipt{Clocks: d.deputy.chooseClocks(replies), Mandate: given}, explain(err)
}

// notes returns what shards have noted in a data folder, by the path of each note.
func notes(dir string) map[string]report {
	found := map[string]report{}
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		if name := e.Name(); strings.HasPrefix(name, datadir.NotePrefix) && !strings.HasSuffix(name, ".new") {
			path := filepath.Join(dir, name)
			found[path] = readReport(path)
		}
	}
	return found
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

// readNotes has the mirror catch up with the counts that it slept through.
func (m *Mirror) readNotes() {
	found := notes(m.cfg.Folder.Path())
	m.mu.Lock()
	defer m.mu.Unlock()
	m.remembered.takeNotes(found)
}

// dropNotes removes the notes that a saved report has gone beyond.
func dropNotes(dir string, saved report) {
	for path, note := range notes(dir) {
		if number, err := note.onlyShard(); err == nil && note[number].Count() < saved[number].Count() {
			os.Remove(path) // or else after the next save
		}
	}
}
