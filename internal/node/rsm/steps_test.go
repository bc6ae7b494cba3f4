package rsm_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// Bug XB5.
func TestDeletedRangesDoNotFillAGroup(t *testing.T) {
	t.Parallel()
	story := func(nameLength int) error {
		n := loneLeader(t, func(w *world) { w.scale = 4 })
		var folders, cuts []string
		for range 100 {
			folder := n.noise(nameLength)
			folders, cuts = append(folders, folder), append(cuts, "cut "+folder+"/ "+folder+"0")
		}
		for run := range 2 {
			var puts []string
			for _, folder := range folders {
				for file := range 10 {
					puts = append(puts, fmt.Sprintf("put %s/%d%d v", folder, run, file))
				}
			}
			n.do("s", fmt.Sprint(run), strings.Join(puts, ";"))
			n.settle()
		}
		if err := failure(n.do("s", "cuts", strings.Join(cuts, ";"))); err != nil || n.state.Outgrown() {
			t.Fatal("the group is full before anything is deleted, or ", err)
		}
		before := n.stored
		n.state.Flush()
		n.await("a checkpoint", func() bool { return n.stored != before })
		if err := failure(n.do("other", "1", "put k v")); err != nil {
			return err
		}
		if o := n.do("other", "2", "cut a b"); (o.Status == state.Overloaded) != (nameLength > 500) {
			return fmt.Errorf("before the sweeps, one more range got %+v", o)
		}
		n.settle()
		return failure(n.do("other", "2", "cut a b"))
	}
	if err := story(18); err != nil {
		t.Fatal(err)
	}
	if err := story(998); err != nil {
		t.Error(err)
	}
}

// Bug XB5. Each table of a merge or a sweep had a checkpoint of its own, with all the parts of the manifest.
func TestALargeTreeDoesNotWriteItsManifestForEachTable(t *testing.T) {
	t.Parallel()
	n, checkpoints := loneLeader(t, small), 0
	n.made = func(state.Root) { checkpoints++ }
	const flushes, tables = 9, 40
	for i := range flushes {
		var puts []string
		for range 20 * tables {
			puts = append(puts, "put "+n.noise(100)+" v")
		}
		n.do("s", fmt.Sprint(i), strings.Join(puts, ";"))
		n.settle()
	}
	if checkpoints > flushes*tables/3 {
		t.Errorf("merging some %d tables took %d checkpoints", flushes*tables, checkpoints)
	}
}
