package witness

import (
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
)

// This file keeps what a data folder remembers in its landmark too, so the machine is still a witness when that folder goes back.

// copyReport is told what the folder has just saved.
func (m *Mirror) copyReport(sealed []byte) {
	m.copier.Do(m.cfg.Folder.Path(), 0, func(copies string) error { return stamp.WriteFile(copies, datadir.ProgressFile, sealed) })
}

// copyMark does not sync. What a power cut takes of it, the counts make up for within seconds.
func (f *markFile) copyMark(dir string, k mark) {
	f.copier.Do(dir, k.Shard, func(copies string) error {
		file, err := os.OpenFile(filepath.Join(copies, datadir.StepsFile), os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		return errors.Join(k.writeTo(file), file.Close())
	})
}

// A landmark is what the copies of a data folder's files have said.
type landmark struct {
	copies string
	known  report
	marks  []mark
}

func readLandmark(dir string) landmark {
	copies := datadir.Copies(dir)
	if copies == "" {
		return landmark{}
	}
	known, err := readReport(filepath.Join(copies, datadir.ProgressFile))
	marks, lostMark := readMarks(copies)
	runs, lostRuns := readDeputys(copies)
	if err = errors.Join(err, lostMark, lostRuns); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("the data folder's landmark cannot be read, so a revert of its volume may go unseen", "err", err)
	}
	known.takeRuns(runs)
	known.takeMarks(marks...)
	return landmark{copies, known, marks}
}

// takeLandmark raises a data folder's report to what its landmark says.
func (r report) takeLandmark(l landmark) {
	r.takeMarks(l.marks...)
	var older int
	for number, h := range l.known {
		if r[number].lacks(h).heldRecords() {
			r[number], older = h, older+1
		}
	}
	if older > 0 {
		slog.Error("the data folder is older than this machine remembers it: its volume has been reverted, or it is a copy. If this is the newest folder, and only a trial has run here, stop `up` and delete the landmark", "shards", older, "landmark", l.copies)
	}
}

// heardHere returns the shards whose last run in a data folder is in its landmark too. The
// machine has then heard of that run itself, and its folder has not brought it from a copy of the cluster.
func heardHere(folder *datadir.Folder, r report) map[int]bool {
	heard := map[int]bool{}
	if folder == nil {
		return heard
	}
	if copies := datadir.Copies(folder.Path()); copies != "" {
		known, _ := readReport(filepath.Join(copies, datadir.HeardFile)) // one that is lost shows nothing
		for number, h := range known {
			heard[number] = h.index(r[number].latest().Boot) >= 0
		}
	}
	return heard
}

// copyHeard brings that file up to date. The caller holds saving.
func (m *Mirror) copyHeard() {
	heard := report{}
	m.mu.Lock()
	for number, h := range m.remembered {
		if m.firstHand[number] {
			heard[number] = History{{Boot: h.latest().Boot}, {Boot: h.last().Boot}}
		}
	}
	m.mu.Unlock()
	if maps.EqualFunc(heard, m.copiedHeard, func(a, b History) bool { return a[0].Boot == b[0].Boot && a[1].Boot == b[1].Boot }) {
		return
	}
	m.copiedHeard = heard
	m.copier.Do(m.cfg.Folder.Path(), 1, func(copies string) error {
		return stamp.WriteFile(copies, datadir.HeardFile, seal(heard, datadir.ProgressFile))
	})
}
