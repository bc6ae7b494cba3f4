package witness

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

func recalled(dir string) map[int]History { return golden.Must(Recall(dir)) }

func (m *machine) flipBit(name string) {
	sealed := golden.Must(os.ReadFile(filepath.Join(m.dir, name)))
	sealed[len(sealed)/2] ^= 1
	if err := m.cfg.Folder.Write(name, sealed); err != nil {
		m.t.Fatal(err)
	}
}

func TestADamagedWitnessBelievesNoOldDisk(t *testing.T) {
	m, disk := newSite(t, withAll)[0], newVolume(t)
	r := m.run(disk)
	old := disk.copy()
	r.counts(3)
	powerOff(m)
	m.flipBit(datadir.ProgressFile)
	powerOn(m)
	m.run(old).mustBeLost()

	powerOff(m)
	m.flipBit(datadir.ProgressFile)
	m.flipBit(datadir.SpareProgressFile)
	if _, err := Recall(m.dir); err == nil {
		t.Error("a witness that has lost both copies goes on")
	}
}

func TestAWitnessWhoseFileIsGoneGoesByItsSpare(t *testing.T) {
	m, disk := newSite(t, withAll)[0], newVolume(t)
	r := m.run(disk)
	old := disk.copy()
	r.counts(3)
	powerOff(m)
	os.Remove(filepath.Join(m.dir, datadir.ProgressFile))
	powerOn(m)
	m.run(old).mustBeLost()
}

func TestAWitnessWithADamagedNoteDoesNotGoOn(t *testing.T) {
	dir := t.TempDir()
	os.WriteFile(filepath.Join(dir, datadir.NotePrefix+"store-0"), nil, 0o600)
	_, err := Recall(dir)
	says(t, err, "has forgotten", "progress.store-0")
}
