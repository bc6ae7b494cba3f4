package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

func unsynced(t *testing.T, path string) bool {
	file := must(os.Open(path))
	defer file.Close()
	var pages unix.Cachestat_t
	if err := unix.Cachestat(uint(file.Fd()), new(unix.CachestatRange), &pages, 0); err != nil {
		t.Skipf("the kernel does not say which pages are dirty: %v", err)
	}
	return pages.Dirty > 0
}

func TestAFolderThatHasJustBeenCopiedIsSyncedBeforeItServes(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	check(t, c.Stop())
	files := []string{filepath.Join(c.Dir, "secret"), filepath.Join(c.Dir, "store-0", "STAMP")}
	for _, path := range files {
		content := must(os.ReadFile(path))
		check(t, os.Remove(path))
		check(t, os.WriteFile(path, content, 0o600))
	}
	c = beginIn(t, c.Dir, spawn.Options{Flags: []string{"--routes", "1"}})
	check(t, c.WaitReady(deadline(t)))
	c.allSettled("route-1")
	for _, path := range files {
		if unsynced(t, path) {
			t.Errorf("a power cut would take %s", path)
		}
	}
}
