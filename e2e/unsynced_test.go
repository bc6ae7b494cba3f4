package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ferrybook/mayfly/internal/cluster/datadir"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
)

// TJ2. Some files that are never written again are as `cp` leaves them: in the system's cache alone.
func TestAFolderThatHasJustBeenCopiedIsSyncedBeforeItServes(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	c.Kill()
	check(t, os.Rename(c.Dir, c.Dir+".original"))
	copyAll(t, c.Dir+".original", c.Dir)
	check(t, c.Restart(deadline(t)))
	for _, name := range []string{datadir.SecretFile, filepath.Join("store-0", stamp.File)} {
		file := must(os.Open(filepath.Join(c.Dir, name)))
		defer file.Close()
		var pages unix.Cachestat_t
		if err := unix.Cachestat(uint(file.Fd()), new(unix.CachestatRange), &pages, 0); err != nil {
			t.Skip("it needs cachestat, from Linux 6.5: ", err)
		}
		if pages.Dirty > 0 {
			t.Errorf("a power cut would empty %s", name)
		}
	}
}
