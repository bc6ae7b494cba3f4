package backup

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// NFS gives an exclusive lock only on a file that is open for writing.
func TestASeriesIsLockedAsNFSRequires(t *testing.T) {
	series := t.TempDir()
	unlock, err := lockSeries(t.Context(), series)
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
	knownissue.Expect(t, "XF7", "open only for reading", verdict)
}
