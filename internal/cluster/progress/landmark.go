package progress

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/ferrybook/mayfly/internal/cluster/datadir"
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

// takeLandmark raises a data folder's report to what its landmark says.
func (r report) takeLandmark(dir string) {
	copies := datadir.Copies(dir)
	if copies == "" {
		return
	}
	known, err := readReport(filepath.Join(copies, datadir.ProgressFile))
	marks, lostMark := readMarks(copies)
	if err = errors.Join(err, lostMark); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("the data folder's landmark cannot be read, so a revert of its volume may go unseen", "err", err)
	}
	known.takeMarks(marks...)
	r.takeMarks(marks...)
	var older int
	for number, h := range known {
		if r[number].lacks(h).heldRecords() {
			r[number], older = h, older+1
		}
	}
	if older > 0 {
		slog.Error("the data folder is older than this machine remembers it: its volume has been reverted, or it is a copy", "shards", older, "landmark", copies)
	}
}
