package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/golden"
)

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// K105.
func TestInitTellsAFolderThatIsAwayFromOneThatIsDeleted(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	plain := func(dir string) error { return os.Mkdir(dir, 0o700) }
	mounted := func(dir string) error { return os.Symlink("/proc", dir) } // a volume that takes no privilege
	for name, c := range map[string]struct {
		make, lose func(dir string) error
		away       bool
	}{
		"deleted":         {plain, os.Remove, false},
		"emptied":         {plain, func(string) error { return nil }, false},
		"with its parent": {plain, func(dir string) error { return os.RemoveAll(filepath.Dir(dir)) }, false},
		"set aside":       {plain, func(dir string) error { return os.Rename(dir, dir+".old") }, true},
		"unmounted":       {mounted, os.Remove, true},
	} {
		dir := filepath.Join(t.TempDir(), "data")
		check(t, c.make(dir))
		folder := &Folder{golden.Must(os.Open(dir))}
		check(t, folder.LeaveLandmark("first"), c.lose(dir))
		folder.Unlock()
		switch err := Init(dir, false, "another"); {
		case c.away && err == nil:
			t.Errorf("%s: an empty ledger is founded", name)
		case err != nil && !(c.away && strings.Contains(err.Error(), "--replace first")):
			t.Errorf("%s: %v", name, err)
		}
		check(t, Init(dir, false, "first"))
	}
}

func TestAMachineWithNoPlaceForALandmarkKeepsNone(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("XDG_STATE_HOME", "")
	for _, home := range []string{"", dir} {
		t.Setenv("HOME", home)
		check(t, Init(dir, false))
		folder := golden.Must(Lock(dir))
		if folder.LeaveLandmark("first") == nil {
			t.Errorf("one is kept with HOME=%q", home)
		}
		folder.Unlock()
	}
}

// K105. The machine is a new one, from the image of one that had the cluster.
func TestInitFoundsNothingWhereAVolumeShouldBeMounted(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	defer func(was string) { fstab = was }(fstab)
	fstab = filepath.Join(t.TempDir(), "fstab")
	for line, refused := range map[string]bool{
		"/dev/sdb DIR/data ext4 nofail":   true,
		"/dev/sdb DIR ext4":               true,
		"/dev/sdb DIR/data/store-0/ xfs":  true,
		"/dev/sdb DIR/link/data ext4":     true,
		"/dev/sdb DIR/data2 ext4":         false,
		"#/dev/sdb DIR/data ext4":         false,
		"/dev/sda / ext4\nswap none swap": false,
	} {
		dir := t.TempDir()
		check(t, os.Symlink(dir, filepath.Join(dir, "link")), os.WriteFile(fstab, []byte(strings.ReplaceAll(line, "DIR", dir)+"\n"), 0o600))
		if err := Init(filepath.Join(dir, "data"), false); (err != nil) != refused {
			t.Errorf("with %q, init gets %v", line, err)
		}
	}
	check(t, os.WriteFile(fstab, []byte("proc /proc proc\n"), 0o600))
	if point := Unmounted("/proc/data"); point != "" {
		t.Errorf("%s is mounted", point)
	}
}

func TestALookAtAFolderIsNotTakenForItsUse(t *testing.T) {
	dir := t.TempDir()
	look, err := lock(dir, syscall.LOCK_SH)
	if err != nil {
		t.Fatal(err)
	}
	defer look.Unlock()
	if isInUse(dir) {
		t.Error("two machines that share their landmarks would each refuse a founding")
	}
}
