package backup

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// NFS gives an exclusive lock only on a file that is open for writing.
func TestASeriesIsLockedAsNFSRequires(t *testing.T) {
	series := t.TempDir()
	unlock, err := lockSeries(t.Context(), local(series))
	if err != nil {
		t.Fatal(err)
	}
	defer unlock()
	locked, err := os.Stat(filepath.Join(series, seriesFile))
	if err != nil {
		t.Fatal(err)
	}

	verdict := errors.New("the series' file is not open")
	descriptors, _ := filepath.Glob("/proc/self/fd/*")
	for _, path := range descriptors {
		file, _ := os.Stat(path)
		link, err := os.Lstat(path) // its mode is that of the descriptor
		if err != nil || !os.SameFile(file, locked) {
			continue
		}
		verdict = nil
		if link.Mode()&0o200 == 0 {
			verdict = errors.New("the locked file is open only for reading")
		}
	}
	if verdict != nil {
		t.Error(verdict)
	}
}

// NFS shows other machines the lock on a file, and not that on a folder.
func TestAReaderOfASeriesLocksAFile(t *testing.T) {
	series := t.TempDir()
	err := errors.Join(os.WriteFile(filepath.Join(series, seriesFile), nil, 0o600), os.Mkdir(filepath.Join(series, "00000001-20270108T173914Z"), 0o700))
	if err != nil {
		t.Fatal(err)
	}
	_, release, err := Choose(t.Context(), series)
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	if _, err := local(series).lock(t.Context(), "READING", syscall.LOCK_EX|syscall.LOCK_NB); !errors.Is(err, syscall.EWOULDBLOCK) {
		t.Errorf("a pruning's try for the lock ended with %v", err)
	}
}

func TestRootLeavesASeriesLockToItsOwner(t *testing.T) {
	const nobody = 65534
	series := t.TempDir()
	if err := os.Chown(series, nobody, nobody); err != nil {
		t.Skip("it must run as root: ", err)
	}
	unlock, err := lockToRead(t.Context(), local(series))
	if err != nil {
		t.Fatal(err)
	}
	unlock()
	var file syscall.Stat_t
	if err := syscall.Stat(filepath.Join(series, readingFile), &file); err != nil || file.Uid != nobody {
		t.Errorf("it belongs to user %d (%v)", file.Uid, err)
	}
}
