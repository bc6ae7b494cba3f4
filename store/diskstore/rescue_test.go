package diskstore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/store"
)

// openReal opens a store on a real folder, with tiny files and no cleaner.
func openReal(t *testing.T, dir string) *Store {
	t.Helper()
	f, err := openFolder(dir)
	check(t, err)
	s, err := open(f, tinySizes)
	check(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

func filesIn(t *testing.T, dir, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(dir, pattern))
	check(t, err)
	return paths
}

func TestNoWriteIsConfirmedIntoAFileThatHasNoName(t *testing.T) {
	dir := t.TempDir()
	s := openReal(t, dir)
	claim := mustClaim(t, s, "p")
	check(t, s.Write(t.Context(), claim, put("before")))
	for _, path := range filesIn(t, dir, "*.log") { // as rsync does
		data, err := os.ReadFile(path)
		check(t, errors.Join(err, os.WriteFile(path+".tmp", data, 0o600), os.Rename(path+".tmp", path)))
	}
	if err := s.Write(t.Context(), claim, put("after")); !errors.Is(err, errEmptied) || s.Err() == nil {
		t.Errorf("the write got %v, and the store has stopped for %v", err, s.Err())
	}
	s.Close()

	page, err := openReal(t, dir).Read(t.Context(), store.Query{Partition: "p"})
	if err != nil || !sameItems(page.Items, put("before").Puts) {
		t.Errorf("after a restart it has %d items (%v)", len(page.Items), err)
	}
}

// A clean-up job deletes all but the newest log file: some that are dead, some that hold values,
// some that a restart would replay, and a spare. It takes a blob file too.
func TestOlderFilesThatAreDeletedAreRescued(t *testing.T) {
	dir := t.TempDir()
	s := openReal(t, dir)
	claim := mustClaim(t, s, "p")
	var want []store.Item
	write := func(b store.Batch) {
		check(t, s.Write(t.Context(), claim, b))
		want = append(want, b.Puts...)
	}
	write(table("a", 4, 1000))
	for i := range 20 {
		check(t, s.Write(t.Context(), claim, table("b", 1, 1000+i)))
	}
	check(t, s.Write(t.Context(), claim, undo(table("b", 1, 0))))
	for i := range 20 {
		write(table(fmt.Sprintf("b%02d", i), 1, 1000))
		if i == 10 {
			s.checkpoint()
			s.countTick()
			s.removeDead()
		}
	}
	if len(s.space.spares) == 0 {
		t.Fatal("there is no spare file")
	}
	logs := filesIn(t, dir, "*.log")
	for _, path := range slices.Concat(logs[:len(logs)-1], filesIn(t, dir, "*.blob")) {
		check(t, os.Remove(path))
	}
	for range 2 {
		s.rescue()
		s.removeDead()
	}
	write(table("c", 1, 1000))
	check(t, s.Close())

	page, err := openReal(t, dir).Read(t.Context(), store.Query{Partition: "p"})
	if err != nil || !sameItems(page.Items, want) {
		t.Errorf("after a restart it has %d items of %d (%v)", len(page.Items), len(want), err)
	}
}

// The file keeps a link, under another name. A new one takes its place, as a rotation of logs makes.
func TestNoWriteIsConfirmedIntoAFileThatHasBeenMovedAside(t *testing.T) {
	dir := t.TempDir()
	s := openReal(t, dir)
	claim := mustClaim(t, s, "p")
	for _, path := range filesIn(t, dir, "*.log") {
		data, err := os.ReadFile(path)
		check(t, errors.Join(err, os.Rename(path, path+".1"), os.WriteFile(path, data, 0o600)))
	}
	if err := s.Write(t.Context(), claim, put("after")); !errors.Is(err, errEmptied) || s.Err() == nil {
		t.Errorf("the write got %v, and the store has stopped for %v", err, s.Err())
	}
}
